// A model of the ledger's rules, written from the comments in ledger.proto.

package main

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"blackbox/api"
)

const (
	accepted  = api.Outcome_OUTCOME_ACCEPTED
	duplicate = api.Outcome_OUTCOME_DUPLICATE_ID

	operator  = 0       // stands in for a bank's number
	bankRange = 1 << 56 // the most that a bank may move or hold in a chain, or overdraw an account by
)

// An ID is a UUID as bytes. Unlike strings, millions of these cost the garbage collector nothing to scan.
type ID [16]byte

func idOf(text string) (id ID) {
	if len(text) == 36 {
		hex.Decode(id[:], []byte(text[:8]+text[9:13]+text[14:18]+text[19:23]+text[24:]))
	}
	return id
}

func (id ID) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// digest hashes every field of an entry that the API defines.
func digest(e *api.Entry) uint64 {
	t, a, bytes := e.GetTransfer(), e.GetAccount(), make([]byte, 0, 256)
	for _, number := range [...]uint64{
		e.Position, e.Time, uint64(e.SenderBank), e.RequestNumber, uint64(e.Outcome), a.GetId(), uint64(a.GetBank()), a.GetOverdraftLimit(),
		uint64(t.GetKind()), t.GetDebitAccount(), t.GetCreditAccount(), t.GetAmount(), uint64(t.GetTimeoutSeconds()), t.GetCreatedAt(),
	} {
		bytes = binary.AppendUvarint(bytes, number)
	}
	for _, text := range [...]string{e.ClientId, a.GetCurrency(), t.GetId(), t.GetHoldId(), t.GetReference(), t.GetReason(), e.CertificateSerial} {
		bytes = append(append(bytes, text...), 0)
	}
	if control := e.GetControl(); control != nil {
		bytes = append(bytes, encode(control)...)
	}
	if original := t.GetOriginal(); original != nil {
		bytes = append(bytes, encode(original)...)
	}
	if t.GetLinked() {
		bytes = append(bytes, 1)
	}
	return uint64(crc32.Checksum(bytes, castagnoli))
}

// A SentID is a transfer ID together with its sender, because each sender has its own ID space.
type SentID struct {
	sender uint32
	id     ID
}

// A HoldName is what identifies a hold to a post, a void or an expiry.
type HoldName struct {
	id            ID
	debit, credit uint64
}

// holdName returns the name of the hold that a transfer closes, or else of the one that it places.
func holdName(t *api.Transfer) HoldName {
	return HoldName{idOf(cmp.Or(t.HoldId, t.Id)), t.DebitAccount, t.CreditAccount}
}

// A Model is the ledger's expected state after some prefix of the log.
type Model struct {
	accounts map[uint64]*api.AccountState
	opened   []*api.AccountState     // the same, in the order of opening
	owners   map[SentID]uint64       // the position of the last entry to own each ID
	former   map[SentID][]uint64     // its earlier owners, which had left the window
	banks    map[ID][]uint32         // the banks that have used each ID
	holds    map[HoldName]*api.Entry // the open holds
	ownHolds map[SentID]bool         // the open holds, by sender and ID
	limits   Limits
	window   *Window
	scheme   Scheme
	undo     []func() // rolls back the chain in progress
	total    uint64   // what the chain in progress has moved or held, if a bank sent it
}

func NewModel(entries uint64) *Model {
	return &Model{
		accounts: map[uint64]*api.AccountState{}, owners: make(map[SentID]uint64, entries), banks: map[ID][]uint32{},
		holds: map[HoldName]*api.Entry{}, ownHolds: map[SentID]bool{}, limits: NewLimits(),
		former: map[SentID][]uint64{}, window: NewWindow(), scheme: NewScheme(),
	}
}

// Run applies one request's entries, or an expiry, and returns the outcomes that they should have.
func (m *Model) Run(entries []*api.Entry) []api.Outcome {
	outcomes := make([]api.Outcome, len(entries))
	// A hold owns its ID throughout a request that begins while it is open.
	for i, entry := range entries {
		if t := entry.GetTransfer(); t != nil && m.ownHolds[SentID{entry.SenderBank, idOf(t.Id)}] {
			outcomes[i] = duplicate
		}
	}
	chain, refused := 0, -1
	for i, entry := range entries {
		if entry.GetAccount() != nil {
			outcomes[i] = m.open(entry)
		} else if entry.GetControl() != nil {
			outcomes[i] = m.control(entry)
		} else if outcomes[i] == duplicate || !m.claim(entry) {
			outcomes[i] = duplicate
		} else if m.window.IsTooOld(entry) {
			outcomes[i] = tooOld
		} else if refused < 0 {
			outcomes[i] = m.transfer(entry)
		}
		if refused < 0 && outcomes[i] != accepted {
			refused = i
		}
		if entry.GetTransfer().GetLinked() {
			continue
		}
		if refused >= 0 {
			m.failChain(outcomes[chain:i+1], refused-chain)
		}
		chain, refused, m.undo, m.total = i+1, -1, m.undo[:0], 0
	}
	return outcomes
}

func (m *Model) failChain(outcomes []api.Outcome, refused int) {
	for i := len(m.undo) - 1; i >= 0; i-- {
		m.undo[i]()
	}
	for i := range outcomes {
		if i != refused && outcomes[i] != duplicate && outcomes[i] != tooOld {
			outcomes[i] = api.Outcome_OUTCOME_CHAIN_FAILED
		}
	}
}

func (m *Model) claim(entry *api.Entry) bool {
	if isExpiry(entry) {
		return true
	}
	id := SentID{entry.SenderBank, idOf(entry.GetTransfer().Id)}
	old := m.owners[id]
	if old > m.window.horizon.Position {
		return false
	}
	m.owners[id] = entry.Position
	if old != 0 {
		m.former[id] = append(m.former[id], old)
	} else if id.sender != operator {
		m.banks[id.id] = append(m.banks[id.id], id.sender)
	}
	return true
}

func isExpiry(entry *api.Entry) bool {
	return entry.GetTransfer().GetKind() == api.TransferKind_TRANSFER_KIND_EXPIRE
}

func (m *Model) transfer(entry *api.Entry) api.Outcome {
	t := entry.GetTransfer()
	from, to := m.accounts[t.DebitAccount], m.accounts[t.CreditAccount]
	if from == nil || to == nil {
		return api.Outcome_OUTCOME_ACCOUNT_NOT_FOUND
	}
	sender := entry.SenderBank
	if sender != operator && sender != from.Account.Bank && (t.HoldId == "" || sender != to.Account.Bank) {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	if from.Account.Currency != to.Account.Currency {
		return api.Outcome_OUTCOME_CURRENCY_MISMATCH
	}
	holds, posts := t.Kind == api.TransferKind_TRANSFER_KIND_HOLD, t.Kind == api.TransferKind_TRANSFER_KIND_POST
	moves, returns := movesMoney(t), t.Kind == api.TransferKind_TRANSFER_KIND_RETURN
	var closed *api.Entry
	if t.HoldId != "" {
		closed = m.holds[holdName(t)]
		if closed == nil && !isExpiry(entry) && m.ownHolds[SentID{sender, idOf(t.HoldId)}] {
			return api.Outcome_OUTCOME_HOLD_MISMATCH
		}
		if closed == nil || isExpiry(entry) && entry.Time < deadlineOf(closed) && !m.IsReleased(t.DebitAccount) {
			return api.Outcome_OUTCOME_HOLD_NOT_OPEN
		}
		hold := closed.GetTransfer()
		fits := t.Amount == hold.Amount || posts && t.Amount < hold.Amount
		if !fits {
			return api.Outcome_OUTCOME_HOLD_MISMATCH
		}
	}
	if outcome := m.scheme.blockage(sender, from, to); (moves || holds) && outcome != accepted {
		return outcome
	}
	if returns {
		if outcome := m.scheme.judgeReturn(entry); outcome != accepted {
			return outcome
		}
	}
	if closed == nil && t.Amount > available(from) {
		return api.Outcome_OUTCOME_INSUFFICIENT_FUNDS
	}
	if moves && to.Balance > math.MaxInt64-int64(t.Amount) {
		return api.Outcome_OUTCOME_OVERFLOW
	}
	if sender != operator && (moves || holds) {
		m.total += t.Amount
		// The funds check has passed, so this subtraction cannot go below -(2^63 - 1).
		if left := from.Balance - int64(from.Held+t.Amount); m.total > bankRange || closed == nil && left < -bankRange {
			return api.Outcome_OUTCOME_OVERFLOW
		}
	}
	if holds && m.limits.refusesHold(sender) {
		return api.Outcome_OUTCOME_TOO_MANY_HOLDS
	}
	if holds && m.holds[holdName(t)] != nil {
		return api.Outcome_OUTCOME_HOLD_ID_IN_USE
	}
	if closed == nil && m.scheme.exceedsCap(from.Account, to.Account, t.Amount) {
		return api.Outcome_OUTCOME_NET_DEBIT_CAP_EXCEEDED
	}
	if returns && m.scheme.returned[t.Original.Position] == 0 && m.limits.refusesReturn(sender) {
		return api.Outcome_OUTCOME_TOO_MANY_RETURNS
	}

	if moves {
		m.move(from, to, t.Amount, 1)
		m.undo = append(m.undo, func() { m.move(from, to, t.Amount, -1) })
	}
	if returns {
		m.noteReturn(entry)
	} else if moves {
		m.notePayment(entry)
	}
	if holds {
		m.reserve(entry)
		m.undo = append(m.undo, func() { m.release(entry) })
	}
	if closed != nil {
		m.release(closed)
		m.undo = append(m.undo, func() { m.reserve(closed) })
	}
	return accepted
}

func movesMoney(t *api.Transfer) bool {
	return t.Kind == api.TransferKind_TRANSFER_KIND_IMMEDIATE || t.Kind == api.TransferKind_TRANSFER_KIND_POST ||
		t.Kind == api.TransferKind_TRANSFER_KIND_RETURN
}

// available returns how much an account may pay or hold. Its limit may have been lowered below what it uses.
func available(state *api.AccountState) uint64 {
	free := state.Balance - int64(state.Held)
	if free < -int64(state.Account.OverdraftLimit) {
		return 0
	}
	return uint64(free) + state.Account.OverdraftLimit
}

// move pays an amount, or with a sign of -1 undoes that.
func (m *Model) move(from, to *api.AccountState, amount uint64, sign int64) {
	from.Balance -= sign * int64(amount)
	to.Balance += sign * int64(amount)
	m.scheme.countPayment(from.Account, to.Account, amount, sign)
}

func (m *Model) notePayment(entry *api.Entry) {
	t, before := entry.GetTransfer(), len(m.scheme.payments)
	m.scheme.payments = append(m.scheme.payments, Payment{idOf(t.Id), entry.Position, entry.Time, t.Amount, t.DebitAccount, t.CreditAccount})
	m.undo = append(m.undo, func() { m.scheme.payments = m.scheme.payments[:before] })
}

func (m *Model) noteReturn(entry *api.Entry) {
	t := entry.GetTransfer()
	if m.scheme.returned[t.Original.Position] == 0 {
		m.limits.returnedPayments[entry.SenderBank]++
		m.undo = append(m.undo, func() { m.limits.returnedPayments[entry.SenderBank]-- })
	}
	m.scheme.returned[t.Original.Position] += t.Amount
	m.undo = append(m.undo, func() { m.scheme.returned[t.Original.Position] -= t.Amount })
}

func (m *Model) reserve(hold *api.Entry) {
	t := hold.GetTransfer()
	m.accounts[t.DebitAccount].Held += t.Amount
	m.holds[holdName(t)] = hold
	m.ownHolds[SentID{hold.SenderBank, idOf(t.Id)}] = true
	m.limits.count(hold.SenderBank, 1)
	m.scheme.countHold(m.accounts[t.DebitAccount].Account, m.accounts[t.CreditAccount].Account, t.Amount, 1)
}

func (m *Model) release(hold *api.Entry) {
	t := hold.GetTransfer()
	m.accounts[t.DebitAccount].Held -= t.Amount
	delete(m.holds, holdName(t))
	delete(m.ownHolds, SentID{hold.SenderBank, idOf(t.Id)})
	m.limits.count(hold.SenderBank, -1)
	m.scheme.countHold(m.accounts[t.DebitAccount].Account, m.accounts[t.CreditAccount].Account, t.Amount, -1)
}

// Senders returns the operator, and the banks that have ever used an ID.
func (m *Model) Senders(id ID) []uint32 { return append([]uint32{operator}, m.banks[id]...) }

// Owners returns the positions of all the entries that have owned one sender's ID, oldest first.
func (m *Model) Owners(id SentID) []uint64 {
	if m.owners[id] == 0 {
		return nil
	}
	return append(slices.Clone(m.former[id]), m.owners[id])
}

// Parties gives the banks that own a transfer's accounts, as far as those exist.
func (m *Model) Parties(t *api.Transfer) []uint32 {
	return []uint32{m.accounts[t.DebitAccount].GetAccount().GetBank(), m.accounts[t.CreditAccount].GetAccount().GetBank()}
}
