// A model of the ledger's rules, written from the comments in ledger.proto.

package main

import (
	"cmp"
	"encoding/binary"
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
		for i, at := range [...]int{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34} {
			id[i] = hexDigit(text[at])<<4 | hexDigit(text[at+1])
		}
	}
	return id
}

// hexDigit returns the value of a hexadecimal digit of either case. Only letters have bit 6 set.
func hexDigit(digit byte) byte { return digit&15 + 9*(digit>>6) }

func (id ID) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// digest hashes every field of an entry that the API defines.
func digest(e *api.Entry) uint64 {
	t, a, bytes := e.TransferOrNote(), e.GetAccount(), make([]byte, 0, 256)
	for _, number := range [...]uint64{
		e.Position, e.Time, uint64(e.SenderBank), e.RequestNumber, uint64(e.Outcome), a.GetId(), uint64(a.GetBank()), a.GetOverdraftLimit(),
		uint64(t.GetKind()), t.GetDebitAccount(), t.GetCreditAccount(), t.GetAmount(), uint64(t.GetTimeoutSeconds()), t.GetCreatedAt(),
		t.GetUpTo(), e.LoadedAt,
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
	bytes = append(binary.AppendUvarint(bytes, uint64(e.OmittedAttachment)), t.GetAttachment()...)
	if e.GetNote() != nil {
		bytes = append(bytes, 2)
	}
	if t.GetLinked() {
		bytes = append(bytes, 1)
	}
	if t.GetFirm() {
		bytes = append(bytes, 2)
	}
	if t.GetNamedByDate() {
		bytes = append(bytes, 4)
	}
	if t.GetIdChecked() {
		bytes = append(bytes, 5)
	}
	if t.GetFunding() {
		bytes = append(bytes, 3)
	}
	if t.GetDespiteFreeze() {
		bytes = append(bytes, 6)
	}
	if t.GetLoaded() {
		bytes = append(bytes, 7)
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

// An Account is the expected state of an account, with links to its bank's state.
type Account struct {
	api.AccountState
	terms    api.Account // what AccountState.Account points to
	place    int         // its number in the order of opening, from 1
	bank     *Bank
	position *Position
}

// State returns the account as a read shows it, or nil if there is no such account.
func (a *Account) State() *api.AccountState {
	if a == nil {
		return nil
	}
	return &a.AccountState
}

// Owner returns the bank that owns the account, or 0 if there is no such account.
func (a *Account) Owner() uint32 { return a.State().GetAccount().GetBank() }

// An EarlyDebit is an ID on an account that was not open yet.
type EarlyDebit struct {
	account uint64
	id      ID
}

// A Model is the ledger's expected state after some prefix of the log.
type Model struct {
	level    uint32
	position uint64 // of the last entry that was applied
	accounts map[uint64]*Account
	opened   []*Account              // the same, in the order of opening
	index    *Index                  // the first owner of each ID
	later    map[SentID][]uint64     // an ID's later owners, each of which came after the one before had left the window
	holds    map[HoldName]*api.Entry // the open holds
	ownHolds map[SentID]*api.Entry   // the open holds, by sender and ID
	limits   Limits
	window   *Window
	scheme   Scheme
	loading  Loading
	undo     []func() // rolls back the chain in progress
	total    uint64   // what the chain in progress has moved or held, if a bank sent it

	repeats         map[ID][]uint32         // the banks for which the operator has repeated each ID
	repeatedAt      map[SentID]uint64       // where it first did so for each
	earlyDebits     map[EarlyDebit][]uint64 // the operator's uses of an ID on an account that was not open
	lost            map[uint64]bool         // the duplicates that lost to the other sender, and so are their own sender's first use
	toldToPayer     map[uint64]api.Outcome  // what the debited bank would have been told, if standing stopped the operator's transfer
	carried         [2]uint64               // the horizon at the raise to level 5, and the position of that raise
	unkeptSince     map[uint32]uint64       // when level 5 first had no room to keep each sender's ID, of a transfer that was too old
	unsharedThrough uint64                  // the position of the raise to level 6

	spent       map[SentID]bool // the IDs that a duplicate has kept for good, although their owners are forgotten
	latePosts   int
	swept       map[uint64]uint64 // what each sweep of the last request moves if it is accepted, by position
	keptAt      map[uint64]bool   // the positions of transfers that own their IDs for good
	ownsNothing map[uint64]bool   // the positions of transfers that were refused at the limit of undated IDs, or for the operator's ID
}

func NewModel(entries uint64, level uint32) *Model {
	return &Model{
		level:    level,
		accounts: map[uint64]*Account{}, index: NewIndex(entries),
		holds: map[HoldName]*api.Entry{}, ownHolds: map[SentID]*api.Entry{}, limits: NewLimits(level),
		repeats: map[ID][]uint32{}, repeatedAt: map[SentID]uint64{}, earlyDebits: map[EarlyDebit][]uint64{},
		lost: map[uint64]bool{}, toldToPayer: map[uint64]api.Outcome{},
		later: map[SentID][]uint64{}, window: NewWindow(), scheme: NewScheme(entries),
		unkeptSince: map[uint32]uint64{}, spent: map[SentID]bool{}, swept: map[uint64]uint64{}, keptAt: map[uint64]bool{}, ownsNothing: map[uint64]bool{},
	}
}

// Run applies one request's entries, or an expiry, and returns the outcomes that they should have.
func (m *Model) Run(items []Item) []api.Outcome {
	if isLoaded(items[0].Entry) {
		return m.load(items)
	}
	outcomes := make([]api.Outcome, len(items))
	// A hold owns its ID throughout a request that begins while it is open.
	for i, item := range items {
		if item.reusesID() && m.ownHolds[item.id] != nil {
			outcomes[i] = duplicate
		}
	}
	refusesUndated := m.refusesUndated(items)
	chain, refused, chainRefusal := 0, -1, accepted
	for i, item := range items {
		entry := item.Entry
		if i == chain {
			chainRefusal = m.chainRefusal(items[i:], refusesUndated)
		}
		m.position = entry.Position
		if m.noteRepeat(item); entry.GetAccount() != nil {
			outcomes[i] = m.open(entry)
		} else if entry.GetControl() != nil {
			outcomes[i] = m.control(entry)
		} else if outcomes[i] != duplicate {
			if outcomes[i] = m.claim(item, refusesUndated, chainRefusal); outcomes[i] == accepted && refused < 0 {
				outcomes[i] = m.transfer(entry)
			}
		}
		if refused < 0 && outcomes[i] != accepted {
			refused = i
		}
		if entry.TransferOrNote().GetLinked() {
			continue
		}
		if refused >= 0 {
			m.failChain(outcomes[chain:i+1], refused-chain)
		}
		chain, refused, m.undo, m.total = i+1, -1, m.undo[:0], 0
	}
	for i, item := range items {
		if outcomes[i] == duplicate && item.TransferOrNote() != nil && m.level >= machinesLevel {
			m.makeFinal(item)
		}
	}
	return outcomes
}

func (m *Model) failChain(outcomes []api.Outcome, refused int) {
	for i := len(m.undo) - 1; i >= 0; i-- {
		m.undo[i]()
	}
	for i := range outcomes {
		if i != refused && outcomes[i] != duplicate && outcomes[i] != tooOld && outcomes[i] != tooManyUndated && outcomes[i] != unverifiable {
			outcomes[i] = api.Outcome_OUTCOME_CHAIN_FAILED
		}
	}
}

// claim judges a transfer's ID and dates. It returns accepted if they let the transfer run, and records the entry if it
// comes to own the ID.
func (m *Model) claim(item Item, refusesUndated bool, chainRefusal api.Outcome) api.Outcome {
	if isExpiry(item.Entry) {
		return accepted
	}
	if (item.reusesID() || len(m.later[item.id]) > 0) && m.isInUse(item.id, item.Position) {
		if !item.reusesID() {
			m.ownsNothing[item.Position] = true
		}
		return duplicate
	}
	outcome := accepted
	if m.window.IsTooOld(item.Entry, m.level) {
		outcome = tooOld
	}
	isUndated := m.level >= finalityLevel && outcome != tooOld && m.window.IsUndated(item.Entry)
	if m.level >= keptIDsLevel {
		isUndated = m.isKeptForGood(item)
	}
	shared := SentID{m.SentFor(item.Entry), item.id.id}
	onAccount := EarlyDebit{item.TransferOrNote().GetDebitAccount(), item.id.id}
	sharesID := m.level >= keptIDsLevel && item.TransferOrNote().GetHoldId() == ""
	isShared := shared.sender != operator && item.CertificateSerial != ""
	isLost := isShared && m.ownerInUse(shared, item.Position) != 0
	if sharesID && item.SenderBank != operator {
		isLost = m.level < machinesLevel && m.isInUse(SentID{operator, item.id.id}, m.carried[1]) ||
			m.accounts[onAccount.account].Owner() == item.SenderBank &&
				slices.ContainsFunc(m.earlyDebits[onAccount], func(it uint64) bool { return m.remembers(item.id.id, it) })
	}
	isKeptIfLost := isLost && (m.level < machinesLevel || item.SenderBank != operator)
	isLost = isLost || m.spent[m.decidingID(item)]
	if !isLost && chainRefusal != accepted && (!m.window.IsBefore(item.Entry) || m.mayBeOperators(item)) {
		m.ownsNothing[item.Position] = true
		return chainRefusal
	}
	if date := item.TransferOrNote().GetCreatedAt(); !isLost && isUndated && refusesUndated && (date == 0 || date > m.window.horizon.Time) {
		m.ownsNothing[item.Position] = true
		return tooManyUndated
	}
	if item.reusesID() {
		m.later[item.id] = append(m.later[item.id], item.Position)
	}
	if isLost {
		m.lost[item.Position] = true
		_, hasDate := dateInID(item.Entry)
		isOnAccount := item.SenderBank != operator && !m.isInUse(SentID{operator, item.id.id}, m.carried[1])
		m.keptAt[item.Position] = isKeptIfLost && ((isShared || isOnAccount) && isUndated && !m.window.IsBefore(item.Entry) || isOnAccount && !hasDate)
		return duplicate
	}
	if isShared {
		m.later[shared] = append(m.later[shared], item.Position)
	} else if sharesID && item.SenderBank == operator && item.CertificateSerial != "" {
		m.earlyDebits[onAccount] = append(m.earlyDebits[onAccount], item.Position)
	}
	if isUndated && !refusesUndated {
		m.keptAt[item.Position] = true
		m.limits.countUndated(item.SenderBank, looksImported(item))
	} else if isUndated && m.level == keptIDsLevel && m.unkeptSince[item.SenderBank] == 0 {
		m.unkeptSince[item.SenderBank] = item.Time
	}
	return outcome
}

// SentFor returns the bank that shares the ID of an operator's entry from level 5, or else the operator.
func (m *Model) SentFor(entry *api.Entry) uint32 {
	if entry == nil || m.level < keptIDsLevel || entry.SenderBank != operator || entry.TransferOrNote().GetHoldId() != "" {
		return operator
	}
	return m.Parties(entry.TransferOrNote())[0]
}

// refusesUndated reports whether a request's sender has no room for its undated IDs.
func (m *Model) refusesUndated(items []Item) bool {
	if m.level < machinesLevel {
		return m.window.boundsUndated && m.limits.refusesUndated(items[0].SenderBank)
	}
	var ids, lines uint64
	for _, item := range items {
		if item.TransferOrNote() != nil && m.isKeptForGood(item) {
			if ids++; looksImported(item) {
				lines++
			}
		}
	}
	return m.limits.lacksRoom(items[0].SenderBank, ids, lines)
}

// isKeptForGood reports whether, from level 5, no date in a transfer's ID would refuse its repeat.
func (m *Model) isKeptForGood(item Item) bool {
	_, hasDate := dateInID(item.Entry)
	return !hasDate || m.window.IsUndated(item.Entry)
}

func looksImported(item Item) bool {
	return item.id.id[6]>>4 == 8 && item.id.id[8]>>6 == 2 && item.TransferOrNote().GetCreatedAt() != 0
}

// chainRefusal returns the refusal that, from level 5, leaves every ID of the chain that items begin with unused. It
// returns accepted if there is none.
func (m *Model) chainRefusal(items []Item, refusesUndated bool) api.Outcome {
	refusal := accepted
	for _, item := range items {
		if item.TransferOrNote() == nil || m.level < keptIDsLevel {
			break
		}
		if m.mayBeOperators(item) || m.mayBeForgotten(item) {
			return unverifiable
		}
		if refusesUndated && m.isKeptForGood(item) && !m.window.IsBefore(item.Entry) {
			refusal = tooManyUndated
		}
		if !item.TransferOrNote().GetLinked() {
			break
		}
	}
	return refusal
}

// mayBeOperators reports whether, from level 6, a bank sends an ID that the operator owns by an entry which named no bank.
func (m *Model) mayBeOperators(item Item) bool {
	if m.unsharedThrough == 0 || item.SenderBank == operator || item.TransferOrNote().GetIdChecked() || item.TransferOrNote().GetHoldId() != "" {
		return false
	}
	usedAt := m.ownerInUse(SentID{operator, item.id.id}, item.Position)
	if usedAt == 0 || usedAt > m.unsharedThrough || !m.remembers(item.id.id, usedAt) {
		return false
	}
	// Level 5 may have refused the operator that ID for this bank, which took none of the bank's IDs.
	if at := m.repeatedAt[item.id]; at != 0 && at <= m.unsharedThrough {
		return true
	}
	for bank := range m.scheme.banks {
		if bank != operator && usedAt > m.carried[1] && m.isInUse(SentID{bank, item.id.id}, usedAt+1) {
			return false
		}
	}
	return true
}

// mayBeForgotten reports whether, from level 6, an undated ID's sender or the operator has had such an ID forgotten.
func (m *Model) mayBeForgotten(item Item) bool {
	hasForgotten := func(sender uint32) bool {
		since := m.unkeptSince[sender]
		return since != 0 && since <= m.window.horizon.Time
	}
	return m.level >= machinesLevel && m.isKeptForGood(item) && !m.window.IsBefore(item.Entry) &&
		(hasForgotten(m.decidingID(item).sender) || hasForgotten(operator))
}

// noteRepeat records that the operator has sent an ID for a bank that has used it, or without taking it.
func (m *Model) noteRepeat(item Item) {
	if item.CertificateSerial == "" || item.TransferOrNote() == nil {
		return
	}
	bank := m.SentFor(item.Entry)
	if bank == operator || slices.Contains(m.repeats[item.id.id], bank) {
		return
	}
	owner := m.ownerInUse(SentID{bank, item.id.id}, item.Position)
	if (owner == 0 || m.level >= machinesLevel) && m.window.IsBefore(item.Entry) || owner != m.ownerInUse(item.id, item.Position) {
		m.repeatedAt[SentID{bank, item.id.id}] = item.Position
		m.repeats[item.id.id] = append(m.repeats[item.id.id], bank)
	}
}

// ownerInUse returns the entry before a position that still owns an ID, if only as an open hold, or else 0.
func (m *Model) ownerInUse(id SentID, position uint64) uint64 {
	for _, owner := range m.Owners(id) {
		if owner < position && m.remembers(id.id, owner) {
			return owner
		}
	}
	return m.ownHolds[id].GetPosition()
}

// isInUse reports whether an entry before a position still owns an ID.
func (m *Model) isInUse(id SentID, position uint64) bool {
	return position != 0 && slices.ContainsFunc(m.Owners(id), func(owner uint64) bool { return owner < position && m.remembers(id.id, owner) })
}

// remembers reports whether an owner of an ID is in the window, or kept.
func (m *Model) remembers(id ID, owner uint64) bool {
	return owner > m.window.horizon.Position || m.keeps(id, owner)
}

// IsKept reports whether an ID's last owner has it even after the window.
func (m *Model) IsKept(id SentID) bool { return m.keeps(id.id, m.Owner(id)) }

func (m *Model) keeps(id ID, owner uint64) bool {
	date, hasDate := dateIn(id)
	return m.keptAt[owner] || owner > m.carried[0] && owner < m.carried[1] && (!hasDate || date > m.window.horizon.Time)
}

func isExpiry(entry *api.Entry) bool {
	return entry.TransferOrNote().GetKind() == api.TransferKind_TRANSFER_KIND_EXPIRE
}

func (m *Model) transfer(entry *api.Entry) api.Outcome {
	t := entry.TransferOrNote()
	from, to := m.accounts[t.DebitAccount], m.accounts[t.CreditAccount]
	if from == nil || to == nil {
		return api.Outcome_OUTCOME_ACCOUNT_NOT_FOUND
	}
	sender := entry.SenderBank
	if sender != operator && sender != from.Account.Bank && (t.HoldId == "" || sender != to.Account.Bank) {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	if (t.Funding || t.DespiteFreeze) && sender != operator {
		return api.Outcome_OUTCOME_NOT_PERMITTED
	}
	if from.Account.Currency != to.Account.Currency {
		return api.Outcome_OUTCOME_CURRENCY_MISMATCH
	}
	if t.Kind == noteKind {
		return accepted
	}
	if t.UpTo != 0 {
		entry = m.sized(entry, from)
		t = entry.GetTransfer()
	}
	holds, posts := t.Kind == api.TransferKind_TRANSFER_KIND_HOLD, t.Kind == api.TransferKind_TRANSFER_KIND_POST
	moves, returns := movesMoney(t), t.Kind == api.TransferKind_TRANSFER_KIND_RETURN
	var closed *api.Entry
	if t.HoldId != "" {
		closed = m.holds[holdName(t)]
		isLate := func(hold *api.Entry) bool {
			return posts && m.level > safeguardsLevel && entry.Time >= deadlineOf(hold)
		}
		own := m.ownHolds[SentID{sender, idOf(t.HoldId)}]
		if closed == nil && !isExpiry(entry) && own != nil && !isLate(own) {
			return api.Outcome_OUTCOME_HOLD_MISMATCH
		}
		if closed != nil && isLate(closed) {
			m.latePosts++
			return api.Outcome_OUTCOME_HOLD_NOT_OPEN
		}
		if closed == nil || isExpiry(entry) && entry.Time < deadlineOf(closed) && !m.IsReleased(t.DebitAccount) {
			return api.Outcome_OUTCOME_HOLD_NOT_OPEN
		}
		hold := closed.TransferOrNote()
		if outcome := judgeAnswer(entry, closed, to); hold.Firm && outcome != accepted {
			return outcome
		}
		fits := t.Amount == hold.Amount || posts && t.Amount < hold.Amount
		if !fits {
			return api.Outcome_OUTCOME_HOLD_MISMATCH
		}
	}
	if outcome := blockage(sender, t, from, to); (moves || holds) && outcome != accepted {
		if bank := m.SentFor(entry); bank != operator && entry.CertificateSerial != "" {
			m.toldToPayer[entry.Position] = blockage(bank, t, from, to)
		}
		return outcome
	}
	if outcome := judgeArrival(entry, from, to); outcome != accepted {
		return outcome
	}
	if returns {
		if m.isTooLateToReturn(t.Original.Time, entry.Time) {
			return api.Outcome_OUTCOME_RETURN_TOO_LATE
		}
		if outcome := m.scheme.judgeReturn(entry); outcome != accepted {
			return outcome
		}
	}
	if closed == nil && !t.Loaded && lacksFunds(t, from) {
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
	if closed == nil && !t.Funding && m.scheme.exceedsCap(from, to, t.Amount) || holds && m.level >= safeguardsLevel && m.scheme.holdsExceedCap(from, to, t.Amount) {
		return api.Outcome_OUTCOME_NET_DEBIT_CAP_EXCEEDED
	}
	if returns && m.scheme.returned[t.Original.Position] == 0 && m.limits.refusesReturn(sender) {
		return api.Outcome_OUTCOME_TOO_MANY_RETURNS
	}

	if moves {
		m.move(from, to, t, 1)
		m.undo = append(m.undo, func() { m.move(from, to, t, -1) })
	}
	if returns {
		m.noteReturn(entry)
	} else if moves && !t.Funding {
		m.notePayment(entry)
	}
	if holds {
		m.reserve(entry)
		m.undo = append(m.undo, func() { m.release(entry) })
	}
	if posts {
		m.scheme.posts[closed.Position] = entry.Position
		m.undo = append(m.undo, func() { delete(m.scheme.posts, closed.Position) })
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
func available(state *Account) uint64 {
	free := state.Balance - int64(state.Held)
	if free < -int64(state.Account.OverdraftLimit) {
		return 0
	}
	return uint64(free) + state.Account.OverdraftLimit
}

// move pays a transfer's amount, or with a sign of -1 undoes that.
func (m *Model) move(from, to *Account, t *api.Transfer, sign int64) {
	from.Balance -= sign * int64(t.Amount)
	to.Balance += sign * int64(t.Amount)
	if !t.Funding && !t.Loaded {
		countPayment(from, to, t.Amount, sign)
	}
}

func (m *Model) notePayment(entry *api.Entry) {
	t, before := entry.TransferOrNote(), len(m.scheme.payments)
	m.scheme.payments = append(m.scheme.payments, Payment{idOf(t.Id), idOf(t.HoldId), entry.Position, entry.Time, t.Amount, t.DebitAccount, t.CreditAccount})
	m.undo = append(m.undo, func() { m.scheme.payments = m.scheme.payments[:before] })
}

func (m *Model) noteReturn(entry *api.Entry) {
	t := entry.TransferOrNote()
	if m.scheme.returned[t.Original.Position] == 0 {
		m.limits.returnedPayments[entry.SenderBank]++
		m.undo = append(m.undo, func() { m.limits.returnedPayments[entry.SenderBank]-- })
	}
	earlier := m.scheme.returns[t.Original.Position]
	m.scheme.returns[t.Original.Position] = append(earlier, entry)
	m.undo = append(m.undo, func() { m.scheme.returns[t.Original.Position] = earlier })
	if m.level < finalityLevel {
		m.scheme.firstListedReturn = entry.Position + 1
	}
	m.scheme.returned[t.Original.Position] += t.Amount
	m.undo = append(m.undo, func() { m.scheme.returned[t.Original.Position] -= t.Amount })
}

func (m *Model) reserve(hold *api.Entry) {
	t := hold.TransferOrNote()
	from := m.accounts[t.DebitAccount]
	from.Held += t.Amount
	from.bank.holds[hold.Position] = hold
	m.holds[holdName(t)] = hold
	m.ownHolds[SentID{hold.SenderBank, idOf(t.Id)}] = hold
	m.limits.count(hold.SenderBank, 1)
	countHold(from, m.accounts[t.CreditAccount], t.Amount, 1)
}

func (m *Model) release(hold *api.Entry) {
	t := hold.TransferOrNote()
	from := m.accounts[t.DebitAccount]
	from.Held -= t.Amount
	delete(from.bank.holds, hold.Position)
	delete(m.holds, holdName(t))
	delete(m.ownHolds, SentID{hold.SenderBank, idOf(t.Id)})
	m.limits.count(hold.SenderBank, -1)
	countHold(from, m.accounts[t.CreditAccount], t.Amount, -1)
}

// Owners returns the positions of all the entries that have owned one sender's ID, oldest first.
func (m *Model) Owners(id SentID) []uint64 {
	// A bank may have a share in the operator's ID before it first sends that itself, or without ever doing so.
	owners := slices.Clone(m.later[id])
	if first := m.index.Find(id); first != 0 && first <= m.position && !m.ownsNothing[first] {
		owners = append(owners, first)
	}
	slices.Sort(owners)
	return owners
}

// Owner returns the position of the last entry to own one sender's ID, or 0 if none has.
func (m *Model) Owner(id SentID) uint64 { return slices.Max(append(m.Owners(id), 0)) }

// Parties gives the banks that own a transfer's accounts, as far as those exist.
func (m *Model) Parties(t *api.Transfer) []uint32 {
	return []uint32{m.accounts[t.GetDebitAccount()].Owner(), m.accounts[t.GetCreditAccount()].Owner()}
}
