package wire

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

func (s *Sealing) code(c *codec) {
	s.Head.code(c)
	fixed(c, &s.Candidate, 4)
}

// Registers in each class of a Sketch.
const Registers = 48

// Sketch is a duplicate-proof sum for each class. A class whose first register is 0 is empty.
type Sketch [AllClasses][Registers]uint8

func (s *Sketch) code(c *codec) {
	var filled [Classes]bool
	for i := range filled {
		filled[i] = s[i][0] != 0
	}
	flags(c, &filled[0], &filled[1], &filled[2], &filled[3])
	for i := range filled {
		switch {
		case !filled[i]:
		case c.reading:
			copy(s[i][:], c.take(Registers))
		default:
			c.buf = append(c.buf, s[i][:]...)
		}
	}
	s.codeRiders(c)
}

// MaxListed doubts travel beside a sketch, or with a result.
const MaxListed = 12

// Listed are doubted records that a sketch or a bound leaves out.
type Listed []Record

func (l *Listed) code(c *codec) { list(c, (*[]Record)(l), MaxListed, (*Record).code) }

// Term is a term for each class, on the scale of a sketch's registers.
type Term [AllClasses]uint8

func (t *Term) code(c *codec) {
	for i := range Classes {
		fixed(c, &t[i], 1)
	}
	t.codeRiders(c)
}

// MaxSureties is more than the partners of one attempt.
const MaxSureties = 96

// Surety is the part of a bond that is for the lines with one partner.
type Surety struct {
	Partner Address
	Lines   uint32 // the sum of their keys
	Term    Term
}

func (s *Surety) code(c *codec) {
	s.Partner.code(c)
	fixed(c, &s.Lines, 4)
	s.Term.code(c)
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
	Sureties      []Surety
}

func (m *Pledge) code(c *codec) {
	m.Sealing.code(c)
	flags(c, &m.In)
	fixed(c, &m.Records, 2)
	m.Base.code(c)
	m.HandIns.code(c)
	list(c, &m.Sureties, MaxSureties, (*Surety).code)
}

// Consent answers a Pledge. An executor that has voted for an heir never gives it.
type Consent struct {
	Sealing
	Place uint8
	Given bool
}

func (m *Consent) code(c *codec) {
	m.Sealing.code(c)
	fixed(c, &m.Place, 1)
	flags(c, &m.Given)
}

// Claim asks another executor to vote for the one at Place as a silent mixer's heir.
type Claim struct {
	Head
	Ward  NodeID
	Place uint8
	// Yielded has a bit for each executor that is known to have given up its own claim for good.
	Yielded uint8
}

func (m *Claim) code(c *codec) {
	m.Head.code(c)
	fixed(c, &m.Ward, 8)
	fixed(c, &m.Place, 1)
	fixed(c, &m.Yielded, 1)
}

// Ballot answers a Claim for the executor at Place. A vote is only ever moved from one that has yielded.
type Ballot struct {
	Claim
	Vote bool
}

func (m *Ballot) code(c *codec) {
	m.Claim.code(c)
	flags(c, &m.Vote)
}

// Call tells a partner that the sender is in the seal, and what lines it has with that partner.
type Call struct {
	Sealing
	Lines uint32 // the sum of their keys
	Ask   bool
	// Held is the term of the sender's balance. It is nearly always zero, and then takes no room.
	Held Term
	// Ward is set in an executor's call for a mixer that has its majority but has gone silent, and in the reply.
	Ward NodeID
	// Reply says that it was asked for.
	Reply bool
}

func (m *Call) code(c *codec) {
	m.Sealing.code(c)
	fixed(c, &m.Lines, 4)
	proxy, held := m.Ward != 0, m.Held != Term{}
	if flags(c, &m.Ask, &m.Reply, &proxy, &held); proxy {
		fixed(c, &m.Ward, 8)
	}
	if held {
		m.Held.code(c)
	}
}

// About begins each message about a mixer that may be absent.
type About struct {
	Sealing
	Ward NodeID
}

func (m *About) code(c *codec) {
	m.Sealing.code(c)
	fixed(c, &m.Ward, 8)
}

// Inquiry asks an executor about a mixer that does not answer.
type Inquiry struct {
	About
	// Asker is set when an executor passes the inquiry on to the heir.
	Asker Peer
}

func (m *Inquiry) code(c *codec) {
	m.About.code(c)
	relayed := m.Asker.ID != 0
	if flags(c, &relayed); relayed {
		fixed(c, &m.Asker.ID, 8)
		m.Asker.Addr.code(c)
	}
}

// Standing answers an Inquiry: the sender is in the seal. It is no report, and releases nobody from anything.
type Standing struct {
	About
	// Heir is set if the sender is that, and Consented if it has let the mixer in.
	Heir, Consented bool
	Place           uint8
}

func (m *Standing) code(c *codec) {
	m.About.code(c)
	flags(c, &m.Heir, &m.Consented)
	fixed(c, &m.Place, 1)
}

// Bequest gives an heir one of the sender's lines with the absent mixer.
type Bequest struct {
	About
	Key       uint32
	Gave, Got Amount
	Executors Executors // the sender's
}

func (m *Bequest) code(c *codec) {
	m.About.code(c)
	fixed(c, &m.Key, 4)
	m.Gave.code(c)
	m.Got.code(c)
	m.Executors.code(c)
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
	Keeper    NodeID
	Lines     uint32
	Executors Executors
	Sketch    Sketch
	Listed    Listed
}

func (m *Cleared) code(c *codec) {
	m.About.code(c)
	fixed(c, &m.Copied, 2)
	inherited, lists := m.Keeper != 0, len(m.Listed) > 0
	if flags(c, &m.Heir, &m.In, &inherited, &lists); inherited {
		fixed(c, &m.Keeper, 8)
	}
	if m.Heir {
		fixed(c, &m.Lines, 4)
		m.Executors.code(c)
	}
	if m.Sketch.code(c); lists {
		m.Listed.code(c)
	}
}

// MaxWards is how many a Seal can name.
const MaxWards = 64

// ShortID is the low half of a NodeID, which tells a few mixers apart.
type ShortID uint32

// Account is how far an executor's sketch covers one of its wards.
type Account struct {
	Ward ShortID
	// Place is the executor's own in that ward's will.
	Place uint8
	// Copied is how many records the executor had had from the ward when it reported.
	Copied uint16
	// Audited says that no other of the family can have more to report.
	Audited bool
}

func (a *Account) code(c *codec) {
	fixed(c, &a.Ward, 4)
	fixed(c, &a.Copied, 2)
	odd, high := a.Place&1 != 0, a.Place&2 != 0
	if flags(c, &a.Audited, &odd, &high); c.reading {
		a.Place = bit(odd) | bit(high)<<1
	}
}

// Seal swaps sketches. A reply leaves out the classes in which it has nothing to add.
type Seal struct {
	Sealing
	Ask bool
	// Reported says that the sender's sketch covers itself and all that it knows to be owed for its wards.
	Reported bool
	// Accounts are those of the sender's wards. Only the audit's swaps have them.
	Accounts []Account
	Turn     uint8 // echoed by the reply
	Sketch   Sketch
	Listed   Listed
}

func (m *Seal) code(c *codec) {
	m.Sealing.code(c)
	accounts, lists := len(m.Accounts) > 0, len(m.Listed) > 0
	if flags(c, &m.Ask, &m.Reported, &accounts, &lists); accounts {
		list(c, &m.Accounts, MaxWards, (*Account).code)
	}
	fixed(c, &m.Turn, 1)
	if m.Sketch.code(c); lists {
		m.Listed.code(c)
	}
}

// MaxFamilies is how many wards one copy names.
const MaxFamilies = 12

// Family is a mixer and its executors.
type Family struct {
	Peer
	Executors Executors
}

// Families are those of a mixer's wards.
type Families []Family

func (f *Families) code(c *codec) {
	list(c, (*[]Family)(f), MaxFamilies, func(f *Family, c *codec) {
		fixed(c, &f.ID, 8)
		f.Addr.code(c)
		f.Executors.code(c)
	})
}
