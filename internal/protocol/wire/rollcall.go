package wire

import (
	"bytes"
	"slices"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// Sealing begins each message of a roll call or a seal.
type Sealing struct {
	Head
	Candidate uint32
}

// InSeal is a message that begins with a Sealing.
type InSeal interface {
	AmongMixers
	Seal() *Sealing
}

// Seal gives access to the beginning of any message that has it.
func (s *Sealing) Seal() *Sealing { return s }

// Registers in each class of a Sketch.
const Registers = 48

// Sketch is a duplicate-proof sum for each class. A class whose first register is 0 is empty.
type Sketch [AllClasses][Registers]uint8

// Code leaves out the empty classes. The riders' come first if there are any, announced by a filled class whose first register is 0.
func (s *Sketch) Code(c *codec.Codec) {
	first, laden := s[0][0], slices.ContainsFunc(s[Classes:], func(class [Registers]uint8) bool { return class[0] != 0 })
	if laden {
		first = 0
	}
	from := 1
	if c.Flag(laden || first != 0) {
		if first = uint8(c.Number(uint64(first), 8)); first == 0 {
			from = 0
			s.codeRiders(c)
		} else if c.Bytes(s[0][1:]); c.Reading() {
			s[0][0] = first
		}
	}
	for i := from; i < Classes; i++ {
		if c.Flag(s[i][0] != 0) {
			c.Bytes(s[i][:])
		}
	}
}

// codeRiders takes a bit for an unbounded class.
func (s *Sketch) codeRiders(c *codec.Codec) {
	for i := Classes; i < AllClasses; i++ {
		switch {
		case !c.Flag(s[i][0] != 0):
		case !c.Flag(s[i][0] == Unbounded):
			c.Bytes(s[i][:])
		case c.Reading():
			s[i] = [Registers]uint8(bytes.Repeat([]byte{Unbounded}, Registers))
		}
	}
}

// MaxListed doubts travel beside a sketch, or with a result.
const MaxListed = 12

// MaxLongListed do so in a long list.
const MaxLongListed = 96

// Listed are doubted records that a sketch or a bound leaves out.
type Listed []Record

// LongList replaces the sketch of its message. That one then has every term, for a release that does not read this.
type LongList struct {
	Sketch Sketch
	Doubts Listed `wire:"max=96"`
}

// LongDoubted replaces the bound of its result in the same way.
type LongDoubted struct {
	Bound   [Classes]uint8
	Entries [][]byte `wire:"max=96"`
}

// Term is a term for each class, on the scale of a sketch's registers.
type Term [AllClasses]uint8

// wholeTerm announces all classes. It is the least level, which hardly occurs.
const wholeTerm = 1

// Code leaves out the riders' classes if they are empty.
func (t *Term) Code(c *codec.Codec) {
	first := t[0]
	if slices.Max(t[Classes:]) != 0 {
		first = wholeTerm
	}
	if first = uint8(c.Number(uint64(first), 8)); first == wholeTerm {
		c.Bytes(t[:])
	} else if c.Bytes(t[1:Classes]); c.Reading() {
		t[0] = first
	}
}

// MaxSureties is more than the partners of one attempt.
const MaxSureties = 96

// Surety is the part of a bond that is for the lines with one partner.
type Surety struct {
	Partner Address
	Lines   uint32 // the sum of their keys
	Term    Term
}

// Pledge asks an executor to let a mixer enter a seal. Its terms are the bond: all that the mixer
// may have to report. The executor reports them unless the mixer is Cleared.
type Pledge struct {
	Sealing
	// In is set by a mixer that has its majority already, and is only lowering its bond.
	In bool
	// Records is how many the mixer holds.
	Records uint16
	// HandIns is void if the mixer has a majority, and each surety if that partner is in the seal with the same lines.
	Base, HandIns Term
	Sureties      []Surety `wire:"max=96"`
	// Marks is how many the mixer has on the roster.
	Marks uint8 `wire:"added,bits=3"`
}

// Consent answers a Pledge. An executor that has voted for an heir never gives it.
type Consent struct {
	Sealing
	Place uint8
	Given bool
}

// Claim asks another executor to vote for the one at Place as a silent mixer's heir.
type Claim struct {
	Head
	Ward  NodeID
	Place uint8
	// Yielded has a bit for each executor that is known to have given up its own claim for good.
	Yielded uint8
}

// Ballot answers a Claim for the executor at Place. A vote is only ever moved from one that has yielded.
type Ballot struct {
	Claim
	Vote bool
}

// Call tells a partner that the sender is in the seal, and what lines it has with that partner.
type Call struct {
	Sealing
	Lines uint32 // the sum of their keys
	Ask   bool
	// Held is the term of the sender's balance. It is nearly always zero, and then takes no room.
	Held Term `wire:"opt"`
	// Ward is set in an executor's call for a mixer that has its majority but has gone silent, and in the reply.
	Ward NodeID `wire:"opt"`
	// Reply says that it was asked for.
	Reply bool
}

// About begins each message about a mixer that may be absent.
type About struct {
	Sealing
	Ward NodeID
}

// Inquiry asks an executor about a mixer that does not answer.
type Inquiry struct {
	About
	// Asker is set when an executor passes the inquiry on to the heir.
	Asker Peer
}

// Standing answers an Inquiry: the sender is in the seal. It is no report, and releases nobody from anything.
type Standing struct {
	About
	// Heir is set if the sender is that, and Consented if it has let the mixer in.
	Heir, Consented bool
	Place           uint8
}

// Bequest gives an heir one of the sender's lines with the absent mixer.
type Bequest struct {
	About
	Key       uint32
	Gave, Got Amount    `wire:"without=Newcomers"`
	Executors Executors `wire:"max=4"` // the sender's
	// GaveNew and GotNew are the Newcomers of the two amounts.
	GaveNew float32 `wire:"added,opt"`
	GotNew  float32 `wire:"opt"`
}

// Cleared says that Sketch covers all that there is to report about a mixer.
type Cleared struct {
	About
	// Heir is set if the sender is that. Lines is then the sum of the keys that the receiver has bequeathed.
	Heir bool
	// In is set if the mixer is known to have its majority.
	In bool
	// Copied is how many records the sender has had from that mixer.
	Copied uint16
	// Keeper is the heir whose balance the sketch covers, if there is one.
	Keeper    NodeID    `wire:"opt"`
	Lines     uint32    `wire:"if=Heir"`
	Executors Executors `wire:"if=Heir,max=4"`
	Sketch    Sketch
	Listed    Listed    `wire:"opt,max=12"`
	Long      *LongList `wire:"added,opt"`
}

// MaxWards is how many a Seal can name.
const MaxWards = 64

// ShortID is the low half of a NodeID, which tells a few mixers apart.
type ShortID uint32

// Account is how far an executor's sketch covers one of its wards.
type Account struct {
	Ward ShortID
	// Place is the executor's own in that ward's will.
	Place uint8 `wire:"bits=2"`
	// Copied is how many records the executor had had from the ward when it reported.
	Copied uint16
	// Audited says that no other of the family can have more to report.
	Audited bool
}

// Seal swaps sketches. A reply leaves out the classes in which it has nothing to add.
type Seal struct {
	Sealing
	Ask bool
	// Reported says that the sender's sketch covers itself and all that it knows to be owed for its wards.
	Reported bool
	// Accounts are those of the sender's wards. Only the audit's swaps have them.
	Accounts []Account `wire:"opt,max=64"`
	Turn     uint8     // echoed by the reply
	Sketch   Sketch
	Listed   Listed    `wire:"opt,max=12"`
	Long     *LongList `wire:"added,opt"`
	// Covers has the mixers whose reports, or whose executors' reports for them, are in the sender's sketch.
	Covers Roster
	// Held has the items of the riders' lists whose records are in the balances that the sender's sketch answers for.
	Held string
	// Lacks has the enrolled mixers that the sender knows of, and that its sketch does not cover.
	Lacks Roster `wire:"opt"`
}

// MaxFamilies is how many wards one copy names.
const MaxFamilies = 12

// Family is a mixer and its executors.
type Family struct {
	Peer
	Executors Executors `wire:"max=4"`
}

// Families are those of a mixer's wards.
type Families []Family
