// The rules of money, as the comments in ledger.proto give them.

package main

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"

	"witness/api"
)

const (
	accepted  = api.Outcome_OUTCOME_ACCEPTED
	duplicate = api.Outcome_OUTCOME_DUPLICATE_ID
)

// An ID is a UUID's bytes, which the collector need not scan however many there are.
type ID [16]byte

func idOf(text string) (id ID) {
	if len(text) == 36 {
		hex.Decode(id[:], []byte(text[:8]+text[9:13]+text[14:18]+text[19:23]+text[24:]))
	}
	return id
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// digest covers every field of an entry that the contract names.
func digest(e *api.Entry) uint64 {
	t, a, bytes := e.GetTransfer(), e.GetAccount(), make([]byte, 0, 256)
	for _, number := range [...]uint64{
		e.Position, e.Time, e.RequestNumber, uint64(e.Outcome), a.GetId(), uint64(a.GetBank()), a.GetOverdraftLimit(),
		uint64(t.GetKind()), t.GetDebitAccount(), t.GetCreditAccount(), t.GetAmount(), uint64(t.GetTimeoutSeconds()),
	} {
		bytes = binary.AppendUvarint(bytes, number)
	}
	for _, text := range [...]string{e.ClientId, a.GetCurrency(), t.GetId(), t.GetHoldId(), t.GetReference()} {
		bytes = append(append(bytes, text...), 0)
	}
	if t.GetLinked() {
		bytes = append(bytes, 1)
	}
	return uint64(crc32.Checksum(bytes, castagnoli))
}

type Model struct {
	accounts map[uint64]*api.AccountState
	owners   map[ID]uint64     // the position of the first entry with each ID
	holds    map[ID]*api.Entry // the open ones
	undo     []func()          // of the chain under way
}

func NewModel(entries uint64) *Model {
	return &Model{accounts: map[uint64]*api.AccountState{}, owners: make(map[ID]uint64, entries), holds: map[ID]*api.Entry{}}
}

// Run applies one request's entries, or an expiry, and returns the outcomes that they should have.
func (m *Model) Run(entries []*api.Entry) []api.Outcome {
	outcomes := make([]api.Outcome, len(entries))
	chain, refused := 0, -1
	for i, entry := range entries {
		if account := entry.GetAccount(); account != nil {
			outcomes[i] = m.open(account)
		} else if !m.claim(entry) {
			outcomes[i] = duplicate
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
		chain, refused, m.undo = i+1, -1, m.undo[:0]
	}
	return outcomes
}

func (m *Model) failChain(outcomes []api.Outcome, refused int) {
	for i := len(m.undo) - 1; i >= 0; i-- {
		m.undo[i]()
	}
	for i := range outcomes {
		if i != refused && outcomes[i] != duplicate {
			outcomes[i] = api.Outcome_OUTCOME_CHAIN_FAILED
		}
	}
}

func (m *Model) open(account *api.Account) api.Outcome {
	if m.accounts[account.Id] != nil {
		return duplicate
	}
	m.accounts[account.Id] = &api.AccountState{Account: account}
	return accepted
}

func (m *Model) claim(entry *api.Entry) bool {
	if isExpiry(entry) {
		return true
	}
	id := idOf(entry.GetTransfer().Id)
	if m.owners[id] != 0 {
		return false
	}
	m.owners[id] = entry.Position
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
	if from.Account.Currency != to.Account.Currency {
		return api.Outcome_OUTCOME_CURRENCY_MISMATCH
	}
	holds, posts := t.Kind == api.TransferKind_TRANSFER_KIND_HOLD, t.Kind == api.TransferKind_TRANSFER_KIND_POST
	moves := posts || t.Kind == api.TransferKind_TRANSFER_KIND_IMMEDIATE
	var closed *api.Entry
	if t.HoldId != "" {
		if closed = m.holds[idOf(t.HoldId)]; closed == nil {
			return api.Outcome_OUTCOME_HOLD_NOT_OPEN
		}
		hold := closed.GetTransfer()
		fits := t.Amount == hold.Amount || posts && t.Amount < hold.Amount
		if !fits || t.DebitAccount != hold.DebitAccount || t.CreditAccount != hold.CreditAccount {
			return api.Outcome_OUTCOME_HOLD_MISMATCH
		}
	} else if t.Amount > uint64(from.Balance)-from.Held+from.Account.OverdraftLimit {
		return api.Outcome_OUTCOME_INSUFFICIENT_FUNDS
	}
	if moves && to.Balance > math.MaxInt64-int64(t.Amount) {
		return api.Outcome_OUTCOME_OVERFLOW
	}

	if moves {
		from.Balance, to.Balance = from.Balance-int64(t.Amount), to.Balance+int64(t.Amount)
		m.undo = append(m.undo, func() { from.Balance, to.Balance = from.Balance+int64(t.Amount), to.Balance-int64(t.Amount) })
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

func (m *Model) reserve(hold *api.Entry) {
	t := hold.GetTransfer()
	m.accounts[t.DebitAccount].Held += t.Amount
	m.holds[idOf(t.Id)] = hold
}

func (m *Model) release(hold *api.Entry) {
	t := hold.GetTransfer()
	m.accounts[t.DebitAccount].Held -= t.Amount
	delete(m.holds, idOf(t.Id))
}
