package mendlog

import (
	"time"

	"github.com/google/uuid"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// NewID returns a version 7 UUID, which has the current time in it. The ledger never pays one twice, however late it
// is sent again. The constructors below give each transfer one. Store the transfer before you send it.
func NewID() string {
	return uuid.Must(uuid.NewV7()).String()
}

// NewTransfer moves an amount at once.
func NewTransfer(debit, credit, amount uint64) *api.Transfer {
	return &api.Transfer{Id: NewID(), DebitAccount: debit, CreditAccount: credit, Amount: amount}
}

// NewHold reserves an amount until it is posted, voided or expires.
func NewHold(debit, credit, amount uint64, timeoutSeconds uint32) *api.Transfer {
	hold := NewTransfer(debit, credit, amount)
	hold.Kind, hold.TimeoutSeconds = api.TransferKind_TRANSFER_KIND_HOLD, timeoutSeconds
	return hold
}

// NewFirmHold is a hold that the payee's bank decides, by a hard deadline: `createdAt` plus the timeout.
func NewFirmHold(debit, credit, amount uint64, createdAt time.Time, timeoutSeconds uint32) *api.Transfer {
	hold := NewHold(debit, credit, amount, timeoutSeconds)
	hold.Firm, hold.CreatedAt = true, nanoseconds(createdAt)
	return hold
}

// Held is a hold, either as the [api.Transfer] that placed it or as a listed [api.Hold].
type Held interface {
	GetId() string
	GetDebitAccount() uint64
	GetCreditAccount() uint64
	GetAmount() uint64
	GetReference() string
}

// NewPost settles an amount of a hold, and releases the rest. It has the hold's reference.
func NewPost(hold Held, amount uint64) *api.Transfer {
	post := NewTransfer(hold.GetDebitAccount(), hold.GetCreditAccount(), amount)
	post.Kind, post.HoldId, post.Reference = api.TransferKind_TRANSFER_KIND_POST, hold.GetId(), hold.GetReference()
	return post
}

// NewVoid releases a hold. The reason may be empty, or up to four capital letters or digits, such as ISO 20022's AC04.
func NewVoid(hold Held, reason string) *api.Transfer {
	void := NewPost(hold, hold.GetAmount())
	void.Kind, void.Reason = api.TransferKind_TRANSFER_KIND_VOID, reason
	return void
}

// NewReturn pays back an amount of a payment that GetReturnable or [Client.ReturnableByID] found.
func NewReturn(payment *api.GetReturnableResponse, amount uint64, reason string) *api.Transfer {
	back := NewTransfer(payment.GetDebitAccount(), payment.GetCreditAccount(), amount)
	back.Kind, back.Original, back.Reason = api.TransferKind_TRANSFER_KIND_RETURN, payment.GetOriginal(), reason
	return back
}

// NewNote sends a message from one account's bank to another's, and moves no money.
func NewNote(debit, credit uint64, attachment []byte) *api.Transfer {
	note := NewTransfer(debit, credit, 0)
	note.Kind, note.Attachment = api.TransferKind_TRANSFER_KIND_NOTE, attachment
	return note
}

// NamedByDate names a transfer by an ID, such as its UETR, and the original date of its message, and returns it.
//
// That pair is paid at most once, however late, and counts toward no limit of undated IDs. The ID alone is a
// duplicate only within the ID window, so never take the date from a clock.
func NamedByDate(transfer *api.Transfer, id string, originalDate time.Time) *api.Transfer {
	transfer.Id, transfer.CreatedAt, transfer.NamedByDate = id, nanoseconds(originalDate), true
	return transfer
}

// UpTo makes an immediate transfer or a return a sweep, whose amount is only the most that it may move, and returns it.
//
// It moves no more than the debit account has and does not hold, and is refused if that is nothing. What it moved is
// its receipt's Moved, and the Amount of its entry in the log.
func UpTo(transfer *api.Transfer) *api.Transfer {
	transfer.UpTo, transfer.Amount = max(transfer.UpTo, transfer.Amount), 0
	return transfer
}

// PaymentIn returns an entry's transfer if it moved money, and otherwise nil. An accepted hold, void or expiry has
// accounts and an amount too, but moves nothing. It fails for a kind that is newer than this client.
func PaymentIn(entry *api.Entry) (*api.Transfer, error) {
	transfer := entry.GetTransfer()
	if transfer == nil || entry.Outcome != api.Outcome_OUTCOME_ACCEPTED {
		return nil, nil
	}
	switch transfer.Kind {
	case api.TransferKind_TRANSFER_KIND_IMMEDIATE, api.TransferKind_TRANSFER_KIND_POST, api.TransferKind_TRANSFER_KIND_RETURN:
		return transfer, nil
	case api.TransferKind_TRANSFER_KIND_HOLD, api.TransferKind_TRANSFER_KIND_VOID, api.TransferKind_TRANSFER_KIND_EXPIRE:
		return nil, nil
	}
	return nil, failure(ErrPrecondition, "the transfer's kind is newer than this client")
}

// As nanoseconds this is in 1973. Any present-day time in seconds, milliseconds or microseconds is below it.
const earliestDate = 1e17

// nanoseconds converts a time for the API. One that cannot be converted, such as the zero time, gives 0, which is no date.
func nanoseconds(moment time.Time) uint64 {
	if moment.Year() < 1970 || moment.Year() > 2261 {
		return 0
	}
	return uint64(moment.UnixNano())
}

// checkDates refuses a date in the wrong unit. A new ledger would accept it until history had left its ID window.
func checkDates(transfers []*api.Transfer) error {
	for _, transfer := range transfers {
		if date := transfer.GetCreatedAt(); 0 < date && date < earliestDate {
			return failure(ErrInvalid, "CreatedAt must be in nanoseconds since 1970")
		}
	}
	return nil
}

// checkTimes refuses a search's bound in the wrong unit. A search up to 1970 would say that a payment had not run.
func checkTimes(times ...uint64) error {
	for _, moment := range times {
		if 1e9 <= moment && moment < earliestDate {
			return failure(ErrInvalid, "a time must be in nanoseconds since 1970")
		}
	}
	return nil
}

// dateIn returns the time in a version 7 UUID, or 0.
func dateIn(id string) uint64 {
	parsed, err := uuid.Parse(id)
	if err != nil || parsed.Version() != 7 || parsed.Variant() != uuid.RFC4122 {
		return 0
	}
	return nanoseconds(time.Unix(parsed.Time().UnixTime()))
}
