// The ID window, as the comments in ledger.proto give it. Epochs cannot be seen from outside, so the model follows
// the log's MoveHorizon entries, and checks that each one keeps what was promised.

package main

import (
	"encoding/binary"
	"math"
	"sort"
	"time"

	"blackbox/api"
)

const (
	tooOld         = api.Outcome_OUTCOME_TOO_OLD
	tooManyUndated = api.Outcome_OUTCOME_TOO_MANY_UNDATED_IDS
	unverifiable   = api.Outcome_OUTCOME_ID_UNVERIFIABLE
	furthestAhead  = uint64(time.Hour) // that a transfer may be dated
	fastestClient  = 5 * time.Second   // some of our transfers are dated by a clock that is this fast
)

// A ClientKey is a client ID together with its sender.
type ClientKey struct {
	sender uint32
	client ID
}

// A pastRequest is what matters about a request once it leaves the window.
type pastRequest struct {
	position, number uint64
	client           ClientKey
	latest           uint64 // its time, or the latest date of a transfer in it that was judged
}

// A stamp is the first position that has some time.
type stamp struct{ position, time uint64 }

// A horizonMove is a position that the horizon has had, with the entry that moved it there.
type horizonMove struct {
	to uint64
	by stamp
}

// A rise is a client's highest number before the horizon, and the position of the move that made it so.
type rise struct{ number, position uint64 }

// A Window is the expected state of the ID window.
type Window struct {
	policy         *api.SetIdWindow
	horizon        *api.MoveHorizon
	archivedEpochs uint32
	boundsUndated  bool                 // whether the limit of undated IDs applies
	allowed        uint64               // the latest date that an AllowDates has allowed
	allowedDates   map[uint64]uint64    // by position, the dates that needed it
	requests       []pastRequest        // those in the window, in order
	floors         map[ClientKey][]rise // each client's highest number before the horizon, as it has grown
	stamps         []stamp
	moves          []horizonMove
}

func NewWindow() *Window {
	return &Window{
		policy: &api.SetIdWindow{Seconds: 24 * 3600, Entries: 4_000_000_000}, horizon: &api.MoveHorizon{},
		floors: map[ClientKey][]rise{}, allowedDates: map[uint64]uint64{},
	}
}

// isClusterControl reports whether an entry is a control that the cluster wrote by itself.
func isClusterControl(entry *api.Entry) bool {
	return entry.ClientId == "" && entry.GetControl() != nil
}

// Follow applies a control that the cluster wrote, and reports whether it was allowed to.
func (w *Window) Follow(entry *api.Entry, level uint32) bool {
	switch control := entry.GetControl(); {
	case control.GetArchived() != nil:
		w.archivedEpochs = max(w.archivedEpochs, control.GetArchived().Epochs)
		w.boundsUndated = level >= finalityLevel
		return entry.Outcome == accepted
	case control.GetSetIdWindow() != nil:
		old := w.policy
		w.policy = control.GetSetIdWindow()
		widens := w.policy.Seconds >= old.Seconds && w.policy.Entries >= old.Entries
		return entry.Outcome == accepted && (widens || entry.Position == 1)
	case control.GetAllowDates() != nil:
		w.allowed = max(w.allowed, control.GetAllowDates().Until)
		return entry.Outcome == accepted && control.GetAllowDates().Until <= entry.Time+24*furthestAhead
	case control.GetRecordStore() != nil, control.GetAcceptDisks() != nil:
		return entry.Outcome == accepted && level >= finalityLevel
	case control.GetMoveHorizon() != nil:
		return entry.Outcome != accepted || w.move(control.GetMoveHorizon(), entry)
	}
	return false
}

func (w *Window) move(to *api.MoveHorizon, entry *api.Entry) bool {
	isRight := to.Position > w.horizon.Position && to.Time >= w.horizon.Time && to.Epochs <= w.archivedEpochs &&
		to.Position+w.policy.Entries < entry.Position && to.Time+uint64(w.policy.Seconds)*uint64(time.Second) <= entry.Time
	for ; len(w.requests) > 0 && w.requests[0].position <= to.Position; w.requests = w.requests[1:] {
		request := w.requests[0]
		if rises := w.floors[request.client]; len(rises) == 0 || rises[len(rises)-1].number < request.number {
			w.floors[request.client] = append(rises, rise{request.number, entry.Position})
		}
		// Otherwise a dated transfer could be sent again, and be neither a duplicate nor too old.
		isRight = isRight && request.latest <= to.Time
	}
	w.horizon, w.moves = to, append(w.moves, horizonMove{to.Position, stamp{entry.Position, entry.Time}})
	return isRight
}

// Note adds a request that ran.
func (w *Window) Note(entries []*api.Entry, level uint32) {
	first := entries[0]
	request := pastRequest{first.Position, first.RequestNumber, ClientKey{first.SenderBank, idOf(first.ClientId)}, loggedAt(first)}
	for _, entry := range entries {
		if entry.Outcome == tooManyUndated || entry.Outcome == unverifiable {
			// The ID stays unused, so the horizon need not cover the date in it.
			if date := entry.TransferOrNote().GetCreatedAt(); date <= entry.Time+furthestAhead {
				request.latest = max(request.latest, date)
			}
		} else if entry.Outcome != duplicate && entry.Outcome != tooOld {
			request.latest = max(request.latest, entry.TransferOrNote().GetCreatedAt())
			if date, ok := dateInID(entry); ok && level >= finalityLevel && !w.IsUndated(entry) {
				request.latest = max(request.latest, date)
			}
			date := entry.TransferOrNote().GetCreatedAt()
			if inID, ok := dateInID(entry); ok && inID <= w.allowed {
				date = max(date, inID)
			}
			if date > entry.Time+furthestAhead {
				w.allowedDates[entry.Position] = date
			}
		}
	}
	w.requests = append(w.requests, request)
	if len(w.stamps) == 0 || w.stamps[len(w.stamps)-1].time != loggedAt(first) {
		w.stamps = append(w.stamps, stamp{first.Position, loggedAt(first)})
	}
}

// TimeOf returns the time of an entry in a request that has been noted.
func (w *Window) TimeOf(position uint64) uint64 {
	return w.stamps[sort.Search(len(w.stamps), func(i int) bool { return w.stamps[i].position > position })-1].time
}

// LapsedAt returns the position of the first move that put this number, or a higher one of its client, before the
// horizon. It returns 0 if none has.
func (w *Window) LapsedAt(sender uint32, name Name) uint64 {
	rises := w.floors[ClientKey{sender, idOf(name.Client)}]
	if i := sort.Search(len(rises), func(i int) bool { return rises[i].number >= name.Number }); i < len(rises) {
		return rises[i].position
	}
	return 0
}

// MovePast returns the entry that moved the horizon past a position, if one has.
func (w *Window) MovePast(position uint64) (stamp, bool) {
	if i := sort.Search(len(w.moves), func(i int) bool { return w.moves[i].to >= position }); i < len(w.moves) {
		return w.moves[i].by, true
	}
	return stamp{}, false
}

// IsTooOld reports whether a transfer must be refused for its date, or from level 4 for the date in its ID.
func (w *Window) IsTooOld(entry *api.Entry, level uint32) bool {
	if date, ok := dateInID(entry); ok && level >= finalityLevel && w.horizon.Position > 0 && date <= w.horizon.Time {
		return true
	}
	date := entry.TransferOrNote().GetCreatedAt()
	return date != 0 && (date <= w.horizon.Time || date > w.latestDate(entry))
}

// IsBefore reports whether either of a transfer's dates is before the window.
func (w *Window) IsBefore(entry *api.Entry) bool {
	inID, ok := dateInID(entry)
	date := entry.TransferOrNote().GetCreatedAt()
	return ok && w.horizon.Position > 0 && inID <= w.horizon.Time || date != 0 && date <= w.horizon.Time
}

// IsUndated reports whether no date would refuse a repeat of a transfer, so that its ID must be kept for good.
func (w *Window) IsUndated(entry *api.Entry) bool {
	if date, ok := dateInID(entry); ok {
		return date > w.latestDate(entry)
	}
	return entry.TransferOrNote().GetCreatedAt() == 0
}

func (w *Window) latestDate(entry *api.Entry) uint64 { return max(w.allowed, entry.Time+furthestAhead) }

// dateInID returns the date in a transfer's ID, if that is a version 7 UUID.
func dateInID(entry *api.Entry) (uint64, bool) {
	return dateIn(idOf(entry.TransferOrNote().GetId()))
}

func dateIn(id ID) (uint64, bool) {
	milliseconds := min(binary.BigEndian.Uint64(id[:])>>16, math.MaxUint64/uint64(time.Millisecond))
	return milliseconds * uint64(time.Millisecond), id[6]>>4 == 7 && id[8]>>6 == 2
}
