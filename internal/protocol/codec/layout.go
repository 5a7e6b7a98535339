package codec

import (
	"maps"
	"math/bits"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"
)

// A layout carries the values of one type, in either direction. It is worked out once, and panics then if a tag is wrong.
//
// It takes a bare pointer, to a value of that type, because going through reflect.Value for each field made the simulator 18% slower.
type layout func(c *Codec, p unsafe.Pointer)

// layouts is by the address of a pointer type, which is quicker to look up than the type. Each new one replaces the map.
var layouts atomic.Pointer[map[unsafe.Pointer]layout]

func layoutOf(pointer any) layout {
	key, known := wordsOf(&pointer).typ, layouts.Load()
	if known != nil {
		if l := (*known)[key]; l != nil {
			return l
		}
	}
	more := map[unsafe.Pointer]layout{key: compile(reflect.TypeOf(pointer).Elem(), nil)}
	if known != nil {
		maps.Copy(more, *known)
	}
	layouts.Store(&more)
	return more[key]
}

// interfaceWords are those of an interface value that holds a pointer.
type interfaceWords struct{ typ, pointer unsafe.Pointer }

func wordsOf[Interface any](value *Interface) *interfaceWords {
	return (*interfaceWords)(unsafe.Pointer(value))
}

// tag has those words of a field's tag that have not been acted on.
type tag map[string]string

func tagOf(f reflect.StructField) tag {
	words := tag{}
	for _, word := range strings.FieldsFunc(f.Tag.Get("wire"), func(r rune) bool { return r == ',' }) {
		key, value, _ := strings.Cut(word, "=")
		words[key] = value
	}
	return words
}

func (t tag) take(key string) string {
	defer delete(t, key)
	return t[key]
}

func (t tag) says(key string) bool {
	_, ok := t[key]
	delete(t, key)
	return ok
}

func compile(t reflect.Type, words tag) layout {
	if coder := methods[Coder](t); coder != nil {
		return func(c *Codec, p unsafe.Pointer) { coder(p).Code(c) }
	}
	switch t.Kind() {
	case reflect.Bool:
		return boolean
	case reflect.Uint8:
		return integer[uint8](t, words)
	case reflect.Uint16:
		return integer[uint16](t, words)
	case reflect.Uint32:
		return integer[uint32](t, words)
	case reflect.Uint64:
		return integer[uint64](t, words)
	case reflect.Int64:
		return integer[int64](t, words)
	case reflect.Float32:
		return float
	case reflect.String:
		return text
	case reflect.Pointer:
		return pointer(t.Elem(), compile(t.Elem(), words))
	case reflect.Array:
		return array(t, compile(t.Elem(), words))
	case reflect.Slice:
		return list(t, words)
	default:
		return structure(t, words.take("without"))
	}
}

// methods finds those of the interface T on values of a type. It is nil if they lack them.
func methods[T any](t reflect.Type) func(unsafe.Pointer) T {
	example, has := reflect.TypeAssert[T](reflect.New(t))
	if !has {
		return nil
	}
	return func(p unsafe.Pointer) T { // reflect.NewAt would look the pointer's type up each time
		value := example
		wordsOf(&value).pointer = p
		return value
	}
}

// take keeps what has been read. What is being sent may be shared, so it is not written to.
func take[T any](c *Codec, p unsafe.Pointer, read T) {
	if c.reading {
		*(*T)(p) = read
	}
}

func boolean(c *Codec, p unsafe.Pointer) { take(c, p, c.Flag(*(*bool)(p))) }
func float(c *Codec, p unsafe.Pointer)   { take(c, p, c.finite(*(*float32)(p))) }
func blob(c *Codec, p unsafe.Pointer)    { take(c, p, c.blob(*(*[]byte)(p))) }
func text(c *Codec, p unsafe.Pointer)    { take(c, p, string(c.blob([]byte(*(*string)(p))))) }

func integer[T uint8 | uint16 | uint32 | uint64 | int64](t reflect.Type, words tag) layout {
	switch varint := words.says("varint"); {
	case words.says("date"):
		return func(c *Codec, p unsafe.Pointer) { take(c, p, T(c.near(&c.firstDate, int64(*(*T)(p))))) }
	case words.says("count"):
		return func(c *Codec, p unsafe.Pointer) { take(c, p, T(c.near(&c.firstCount, int64(*(*T)(p))))) }
	case varint && t.Kind() == reflect.Int64:
		return func(c *Codec, p unsafe.Pointer) { take(c, p, T(c.signed(int64(*(*T)(p))))) }
	case varint:
		return func(c *Codec, p unsafe.Pointer) { take(c, p, T(c.varint(uint64(*(*T)(p))))) }
	}
	width, err := strconv.Atoi(words.take("bits"))
	if err != nil {
		width = t.Bits()
	}
	return func(c *Codec, p unsafe.Pointer) { take(c, p, T(c.Number(uint64(*(*T)(p)), width))) }
}

// pointer is for an opt field.
func pointer(to reflect.Type, target layout) layout {
	return func(c *Codec, p unsafe.Pointer) {
		if c.reading {
			*(*unsafe.Pointer)(p) = reflect.New(to).UnsafePointer()
		}
		target(c, *(*unsafe.Pointer)(p))
	}
}

func (item layout) each(c *Codec, first unsafe.Pointer, count int, size uintptr) {
	for i := range uintptr(count) {
		item(c, unsafe.Add(first, i*size))
	}
}

func array(t reflect.Type, item layout) layout {
	count, size := t.Len(), t.Elem().Size()
	return func(c *Codec, p unsafe.Pointer) { item.each(c, p, count, size) }
}

// list has room in its count for one too many, which is how a list that is too long is written: no reader takes it for a shorter one.
func list(t reflect.Type, words tag) layout {
	if t.Elem().Kind() == reflect.Uint8 {
		return blob
	}
	limit, err := strconv.Atoi(words.take("max"))
	if err != nil {
		panic("codec: no max for " + t.String())
	}
	width, item, size := bits.Len(uint(limit+1)), compile(t.Elem(), words), t.Elem().Size()
	typed := methods[any](t)
	return func(c *Codec, p unsafe.Pointer) {
		count := int(c.Number(uint64(min(length(p), limit+1)), width))
		if c.require(count <= limit); c.bad || count == 0 {
			return
		}
		if c.reading {
			items := reflect.ValueOf(typed(p)).Elem()
			items.Grow(count)
			items.SetLen(count)
			items.SetCap(count)
		}
		item.each(c, unsafe.Pointer(unsafe.SliceData(*(*[]byte)(p))), count, size)
	}
}

// length is that of a slice of any type.
func length(slice unsafe.Pointer) int { return len(*(*[]struct{})(slice)) }

// presence says where to look whether a value is other than zero.
type presence struct {
	// word is the size of the one number that shows it, at an offset. If that is 0, there is a test instead.
	word, offset uintptr
	test         func(unsafe.Pointer) bool
}

func presenceOf(t reflect.Type) presence {
	const pointerSize = unsafe.Sizeof(uintptr(0))
	switch kind := t.Kind(); kind {
	case reflect.Slice, reflect.String:
		return presence{word: pointerSize, offset: pointerSize} // the length
	case reflect.Struct, reflect.Array: // whose padding may hold anything
		typed := methods[any](t)
		return presence{test: func(p unsafe.Pointer) bool { return !reflect.ValueOf(typed(p)).Elem().IsZero() }}
	default:
		return presence{word: t.Size()}
	}
}

type field struct {
	layout
	offset uintptr
	// presence is set if it is opt.
	presence  presence
	opt, gate bool
	// A conditional one is sent only if the boolean at the offset on has the value when.
	conditional, when bool
	on                uintptr
}

type fields []field

func fieldOf(t reflect.Type, declared reflect.StructField, words tag) field {
	f := field{offset: declared.Offset, gate: words.says("gate")}
	if f.opt = words.says("opt") || f.gate; f.opt {
		f.presence = presenceOf(declared.Type)
	}
	for _, key := range [...]string{"if", "unless"} {
		if earlier, ok := t.FieldByName(words[key]); ok && len(earlier.Index) == 1 && earlier.Offset < f.offset && earlier.Type.Kind() == reflect.Bool {
			f.conditional, f.on, f.when = words.says(key), earlier.Offset, key == "if"
		}
	}
	if f.layout = compile(declared.Type, words); len(words) > 0 {
		panic("codec: wrong tag on " + t.String() + "." + declared.Name)
	}
	return f
}

func structure(t reflect.Type, without string) layout {
	var first, added fields
	into := &first
	for declared := range t.Fields() {
		words := tagOf(declared)
		if words.says("added") {
			into = &added
		}
		if !words.says("-") && declared.Name != without {
			*into = append(*into, fieldOf(t, declared, words))
		}
	}
	validator := methods[Validator](t)
	return func(c *Codec, p unsafe.Pointer) {
		first.code(c, p)
		if len(added) > 0 && !c.plain {
			added.codeAdded(c, p)
		} else if c.Flag(false) {
			c.blob(nil)
		}
		if validator != nil && c.reading {
			c.require(validator(p).Valid())
		}
	}
}

// code is the hottest loop of a router, so it makes no call for a field that is left out.
func (all fields) code(c *Codec, of unsafe.Pointer) {
	for i := range all {
		f := &all[i]
		p := unsafe.Add(of, f.offset)
		if f.conditional && *(*bool)(unsafe.Add(of, f.on)) != f.when {
			continue
		}
		if !f.opt {
			f.layout(c, p)
			continue
		}
		var present bool
		switch word := unsafe.Add(p, f.presence.offset); {
		case c.reading:
		case f.presence.word == 8:
			present = *(*uint64)(word) != 0
		case f.presence.word == 4:
			present = *(*uint32)(word) != 0
		case f.presence.word == 2:
			present = *(*uint16)(word) != 0
		case f.presence.word == 1:
			present = *(*uint8)(word) != 0
		default:
			present = f.presence.test(p)
		}
		if c.spare == 0 {
			c.openFlags()
		}
		if c.nextFlag(present) {
			f.layout(c, p)
		} else if f.gate {
			return
		}
	}
}

// codeAdded carries fields as an encoding of their own, which shares no flag byte with the rest.
func (all fields) codeAdded(c *Codec, of unsafe.Pointer) {
	var own []byte
	if !c.reading {
		inner := new(Codec)
		all.code(inner, of)
		own = inner.trimmed()
	}
	if !c.Flag(len(own) > 0) {
		return
	}
	if own = c.blob(own); c.reading {
		inner := &Codec{buf: own, state: state{reading: true}}
		all.code(inner, of)
		c.require(!inner.bad)
	}
}
