package codec

import (
	"math/bits"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"unsafe"
)

// A layout carries the values of one type, in either direction. It is worked out once, and panics then if a tag is wrong.
//
// It takes a bare pointer, to a value of that type, because going through reflect.Value for each field made the simulator 18% slower.
type layout func(c *Codec, p unsafe.Pointer)

var layouts sync.Map

func layoutOf(t reflect.Type) layout {
	known, _ := layouts.Load(t)
	l, ok := known.(layout)
	if !ok {
		l = compile(t, nil)
		layouts.Store(t, l)
	}
	return l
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
		return by((*Codec).finite)
	case reflect.String:
		return by(func(c *Codec, s string) string { return string(c.blob([]byte(s))) })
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
	if _, has := reflect.TypeAssert[T](reflect.New(t)); !has {
		return nil
	}
	return func(p unsafe.Pointer) T {
		value, _ := reflect.TypeAssert[T](reflect.NewAt(t, p))
		return value
	}
}

// by makes a layout of a function like Flag. What is being sent may be shared, so it is not written to.
func by[T any](carry func(*Codec, T) T) layout {
	return func(c *Codec, p unsafe.Pointer) {
		if read := carry(c, *(*T)(p)); c.reading {
			*(*T)(p) = read
		}
	}
}

func boolean(c *Codec, p unsafe.Pointer) {
	if set := (*bool)(p); c.Flag(*set) && c.reading {
		*set = true
	}
}

func integer[T uint8 | uint16 | uint32 | uint64 | int64](t reflect.Type, words tag) layout {
	switch varint := words.says("varint"); {
	case words.says("date"):
		return by(func(c *Codec, x T) T { return T(c.near(&c.firstDate, int64(x))) })
	case words.says("count"):
		return by(func(c *Codec, x T) T { return T(c.near(&c.firstCount, int64(x))) })
	case varint && t.Kind() == reflect.Int64:
		return by((*Codec).signed)
	case varint:
		return by(func(c *Codec, x T) T { return T(c.varint(uint64(x))) })
	}
	width, err := strconv.Atoi(words.take("bits"))
	if err != nil {
		width = t.Bits()
	}
	return func(c *Codec, p unsafe.Pointer) {
		if read := c.Number(uint64(*(*T)(p)), width); c.reading {
			*(*T)(p) = T(read)
		}
	}
}

// pointer is for an opt field.
func pointer(to reflect.Type, target layout) layout {
	return by(func(c *Codec, p unsafe.Pointer) unsafe.Pointer {
		if c.reading {
			p = reflect.New(to).UnsafePointer()
		}
		target(c, p)
		return p
	})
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
		return by((*Codec).blob)
	}
	limit, err := strconv.Atoi(words.take("max"))
	if err != nil {
		panic("codec: no max for " + t.String())
	}
	width, item, size := bits.Len(uint(limit+1)), compile(t.Elem(), words), t.Elem().Size()
	return func(c *Codec, p unsafe.Pointer) {
		count := int(c.Number(uint64(min(length(p), limit+1)), width))
		if c.require(count <= limit); c.bad || count == 0 {
			return
		}
		items := reflect.NewAt(t, p).Elem()
		if c.reading {
			items.Grow(count)
			items.SetLen(count)
			items.SetCap(count)
		}
		item.each(c, items.UnsafePointer(), count, size)
	}
}

// length is that of a slice of any type.
func length(slice unsafe.Pointer) int { return len(*(*[]struct{})(slice)) }

// presence tells whether a value of a type is other than zero.
func presence(t reflect.Type) func(unsafe.Pointer) bool {
	switch t.Kind() {
	case reflect.Slice:
		return func(p unsafe.Pointer) bool { return length(p) > 0 }
	case reflect.String:
		return func(p unsafe.Pointer) bool { return *(*string)(p) != "" }
	case reflect.Struct: // whose padding may hold anything
		return func(p unsafe.Pointer) bool { return !reflect.NewAt(t, p).Elem().IsZero() }
	default:
		zero := string(make([]byte, t.Size()))
		return func(p unsafe.Pointer) bool { return unsafe.String((*byte)(p), len(zero)) != zero }
	}
}

type field struct {
	layout
	offset uintptr
	// present is nil unless it is opt.
	present func(unsafe.Pointer) bool
	gate    bool
	// A conditional one is sent only if the boolean at the offset on has the value when.
	conditional, when bool
	on                uintptr
}

type fields []field

func fieldOf(t reflect.Type, declared reflect.StructField, words tag) field {
	f := field{offset: declared.Offset, gate: words.says("gate")}
	if words.says("opt") || f.gate {
		f.present = presence(declared.Type)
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
		added.codeAdded(c, p)
		if validator != nil && c.reading {
			c.require(validator(p).Valid())
		}
	}
}

func (all fields) code(c *Codec, of unsafe.Pointer) {
	for i := range all {
		f := &all[i]
		switch p := unsafe.Add(of, f.offset); {
		case f.conditional && *(*bool)(unsafe.Add(of, f.on)) != f.when:
		case f.present == nil || c.Flag(!c.reading && f.present(p)):
			f.layout(c, p)
		case f.gate:
			return
		}
	}
}

// codeAdded carries fields as an encoding of their own, which shares no flag byte with the rest.
func (all fields) codeAdded(c *Codec, of unsafe.Pointer) {
	var own []byte
	if len(all) > 0 && !c.reading {
		inner := new(Codec)
		all.code(inner, of)
		own = inner.trimmed()
	}
	if !c.Flag(len(own) > 0) {
		return
	}
	if own = c.blob(own); c.reading {
		inner := &Codec{buf: own, reading: true}
		all.code(inner, of)
		c.require(!inner.bad)
	}
}
