package mendlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// NotOpen is why a post or a void found no open hold. It is empty if that is not known.
type NotOpen string

// The causes of OUTCOME_HOLD_NOT_OPEN.
const (
	Posted      NotOpen = "posted"
	Voided      NotOpen = "voided"
	Expired     NotOpen = "expired"
	NeverPlaced NotOpen = "never_placed"
)

var closedStates = map[api.HoldState]NotOpen{
	api.HoldState_HOLD_STATE_POSTED:  Posted,
	api.HoldState_HOLD_STATE_VOIDED:  Voided,
	api.HoldState_HOLD_STATE_EXPIRED: Expired,
}

// WhyNotOpen says why the post or void at a position got OUTCOME_HOLD_NOT_OPEN. [Client.Pay] finds this out by itself.
// The answer is empty if the hold may be older than the ID window, or if only its own chain had closed it.
func (c *Client) WhyNotOpen(ctx context.Context, closing *api.Transfer, position uint64) (NotOpen, error) {
	ids := []string{closing.GetHoldId()}
	window, err := c.Ledger.GetTransfers(ctx, &api.GetTransfersRequest{Ids: ids})
	if err != nil {
		return "", err
	}
	// A plain look-up gives only the caller's own entry if it has one. A search by time gives every sender's.
	uses, err := c.Ledger.GetTransfers(ctx, &api.GetTransfersRequest{Ids: ids, Since: new(window.WindowStart + 1)})
	if err != nil {
		return "", err
	}
	var placed uint64
	for _, entry := range uses.Entries {
		hold := entry.GetTransfer()
		isSameHold := hold.GetKind() == api.TransferKind_TRANSFER_KIND_HOLD &&
			hold.DebitAccount == closing.DebitAccount && hold.CreditAccount == closing.CreditAccount
		if isSameHold && entry.Outcome == api.Outcome_OUTCOME_ACCEPTED && entry.Position < position {
			placed = max(placed, entry.Position)
		}
	}
	if placed == 0 && window.WindowStart == 0 {
		return NeverPlaced, nil
	} else if placed == 0 {
		return "", nil
	}

	holds, err := c.Holds(ctx, placed)
	if err != nil || len(holds) == 0 {
		return "", err
	}
	hold := holds[0]
	if hold.State != api.HoldState_HOLD_STATE_OPEN && hold.ClosedBy.GetPosition() < position {
		return closedStates[hold.State], nil
	}
	lastMoment, err := c.Ledger.GetLogPosition(ctx, &api.GetLogPositionRequest{Time: hold.Deadline - 1})
	if err != nil || lastMoment.PositionAtTime >= position {
		return "", err
	}
	return Expired, nil
}

// Operator is the operator's number as a sender.
const Operator uint32 = 0

// ReturnableByID finds the payment of any age that a bank, or the [Operator], made under an ID, such as a hold's UETR.
// Pass the result to [NewReturn]. The date may be zero. For a random ID, one that is right to within a day saves
// searching the whole archive.
func (c *Client) ReturnableByID(ctx context.Context, id string, sender uint32, date time.Time) (*api.GetReturnableResponse, error) {
	search := paymentSearch{ledger: c.Ledger, id: id, sender: sender, date: nanoseconds(date), dates: map[uint64]uint64{}}
	if err := search.run(ctx); err != nil {
		return nil, err
	}
	positions := slices.Collect(maps.Keys(search.dates))
	onThatDate := slices.DeleteFunc(slices.Clone(positions), func(at uint64) bool { return search.dates[at] != nanoseconds(date) })
	if !date.IsZero() && len(onThatDate) > 0 {
		positions = onThatDate
	}
	switch len(positions) {
	case 0:
		if search.hasOtherDate {
			return nil, failure(ErrPrecondition, "that sender has used the ID %s only on another date, so give the position", id)
		}
		return nil, failure(ErrNotFound, "that sender has made no payment %s", id)
	case 1:
		return c.Ledger.GetReturnable(ctx, &api.GetReturnableRequest{PaymentPosition: positions[0]})
	}
	return nil, failure(ErrPrecondition, "that sender has used the ID %s more than once, so name the payment by its position", id)
}

const day = uint64(24 * time.Hour)

// paymentSearch collects the accepted uses of one sender's ID.
type paymentSearch struct {
	ledger api.LedgerServiceClient
	id     string
	sender uint32
	// The payment's date, or 0.
	date uint64
	// The CreatedAt of each use, by its position.
	dates map[uint64]uint64
	// Whether a use has been left out because of its date.
	hasOtherDate bool
}

func (s *paymentSearch) run(ctx context.Context) error {
	inUse, err := s.search(ctx, &api.GetTransfersRequest{IncludeKept: true})
	if err != nil {
		return err
	}
	start, forgotten, ownDate := inUse.WindowStart, inUse.Forgotten, dateIn(s.id)
	// A random ID that is in use may have had an earlier use, which has been forgotten.
	mayBeReused := ownDate == 0 && forgotten.GetEpochs() > 0 && s.date <= start
	if start == 0 || len(s.dates) > 0 && !mayBeReused {
		return nil
	}
	between := func(since, until uint64) error {
		_, err := s.search(ctx, &api.GetTransfersRequest{Since: &since, Until: &until})
		return err
	}
	near := cmp.Or(s.date, ownDate)
	if near == 0 && forgotten.GetEpochs() > 0 {
		return between(forgotten.Since, forgotten.Until)
	}
	if since := near - min(near, day); near != 0 && since <= start {
		err = between(since, near+day)
	}
	if err == nil && near != 0 && len(s.dates) == 0 && near+day <= start {
		err = between(near+day, start)
	}
	return err
}

func (s *paymentSearch) search(ctx context.Context, scope *api.GetTransfersRequest) (*api.GetTransfersResponse, error) {
	scope.Ids, scope.SenderBank = []string{s.id}, &s.sender
	found, err := s.ledger.GetTransfers(ctx, scope)
	for _, entry := range found.GetEntries() {
		// A replica of 0.6.0 adds the banks' transfers that the operator has repeated.
		isOtherLeg := s.sender == Operator && entry.SenderBank != Operator
		switch {
		case entry.Outcome != api.Outcome_OUTCOME_ACCEPTED || isOtherLeg:
		case s.mayBeMeant(entry):
			s.dates[entry.Position] = entry.GetTransfer().GetCreatedAt()
		default:
			s.hasOtherDate = true
		}
	}
	return found, err
}

// mayBeMeant says whether an entry's date allows it to be the payment. With another date, a random ID is another one.
func (s *paymentSearch) mayBeMeant(entry *api.Entry) bool {
	createdAt := entry.GetTransfer().GetCreatedAt()
	isNear := func(time uint64) bool { return max(time, s.date)-min(time, s.date) <= day }
	return s.date == 0 || dateIn(s.id) != 0 || createdAt == 0 || isNear(createdAt) || isNear(entry.Time)
}
