// Searches of the log by account, reference and amount: the client, the check and the mutations. They were written from
// the comments in ledger.proto.

package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	searchGap    = 500 * time.Millisecond // between one replica's searches
	widestSearch = 20_000                 // positions
)

// find searches a range of the log at one replica, as the operator and as each bank, and reads a few pages of the answer.
func (l *Load) find(replica int) {
	l.repeatedly(searchGap, func() {
		if l.level.Load() < machinesLevel {
			return
		}
		call, request := Call{Method: SearchLog, Replica: replica, Caller: rand.Uint32N(uint32(1 + len(l.members)))}, l.drawSearch()
		for page := 0; page < 3; page++ {
			reply := new(api.SearchLogResponse)
			if !l.Ask(call, callLimit, request, reply) || reply.ThroughPosition >= reply.LastPosition {
				return
			}
			request.AfterPosition, request.LastPosition = reply.ThroughPosition, &reply.LastPosition
		}
	})
}

func (l *Load) drawSearch() *api.SearchLogRequest {
	last := l.newest.Load() + 1_000
	if !oneIn(3) {
		last = 1 + rand.Uint64N(last)
	}
	request := &api.SearchLogRequest{
		AfterPosition: last - min(last, 1+rand.Uint64N(widestSearch)), LastPosition: &last, AcceptedOnly: oneIn(3), Limit: rand.Uint32N(300),
	}
	switch rand.IntN(6) {
	case 0, 1:
		request.Account = l.firstAccount + rand.Uint64N(controlledAccounts)
	case 2:
		request.Reference = []string{"a", "7", "££", "€"}[rand.IntN(4)]
	case 3:
		request.ReferenceContains = []string{"A", "f-", "0B", "💷💷"}[rand.IntN(4)]
	}
	if oneIn(3) {
		request.MinAmount = rand.Uint64N(30)
		request.MaxAmount = proto.Uint64(request.MinAmount + rand.Uint64N(100))
	}
	if time := anyTime(); oneIn(6) {
		request.Since = &time
	} else if oneIn(6) {
		request.Until = &time
	}
	return request
}

// A Search is one answered page, and the positions in its range that pass its tests.
type Search struct {
	*Call
	request *api.SearchLogRequest
	matches []uint64
}

// Searches has the pages whose ranges the replay has yet to reach, those that it is in, and all of them.
type Searches struct{ ahead, open, all []*Search }

func (r *Replay) noteSearches() {
	s := &r.searches
	for _, call := range r.calls {
		if call.Method == SearchLog && call.ok() {
			s.all = append(s.all, &Search{Call: call, request: decode[api.SearchLogRequest](call.Request)})
		}
	}
	slices.SortFunc(s.all, func(a, b *Search) int { return cmp.Compare(a.request.AfterPosition, b.request.AfterPosition) })
	s.ahead = s.all
}

// offerToSearches gives an entry to the searches that must find it.
func (r *Replay) offerToSearches(entry *api.Entry) {
	s := &r.searches
	for ; len(s.ahead) > 0 && s.ahead[0].request.AfterPosition < entry.Position; s.ahead = s.ahead[1:] {
		s.open = append(s.open, s.ahead[0])
	}
	s.open = slices.DeleteFunc(s.open, func(search *Search) bool { return search.request.GetLastPosition() < entry.Position })
	for _, search := range s.open {
		if passes(search.request, entry) && (search.Caller == operator || r.wasParty(search.Caller, entry.Position)) {
			search.matches = append(search.matches, entry.Position)
		}
	}
}

func passes(tests *api.SearchLogRequest, entry *api.Entry) bool {
	t := entry.TransferOrNote()
	return t != nil && (!tests.AcceptedOnly || entry.Outcome == accepted) &&
		slices.Contains([]uint64{0, t.DebitAccount, t.CreditAccount}, tests.Account) &&
		(tests.Reference == "" || tests.Reference == t.Reference) &&
		strings.Contains(strings.ToLower(t.Reference), strings.ToLower(tests.ReferenceContains)) &&
		t.Amount >= tests.MinAmount && (tests.MaxAmount == nil || t.Amount <= *tests.MaxAmount) &&
		entry.Time >= tests.GetSince() && (tests.Until == nil || entry.Time <= *tests.Until)
}

// checkSearches checks that each page has exactly the matches of the part that it says it has searched, and that no
// search ends before a match which had been shown when it began.
func (r *Replay) checkSearches() {
	for _, search := range r.searches.all {
		request, reply := search.request, decode[api.SearchLogResponse](search.Reply)
		upTo := func(position uint64) int {
			count, _ := slices.BinarySearch(search.matches, position+1)
			return count
		}
		want := search.matches[:upTo(reply.ThroughPosition)]
		r.Count("entries that searches found", len(reply.Entries))
		switch r.Count("pages of searches compared", 1); {
		case len(reply.Entries) > int(cmp.Or(request.Limit, 100)) || !r.putBackOmitted(reply.Entries) || !r.areShown(search.Call, search.Caller, reply.Entries, want):
			r.Break(Ordered, "%v, by caller %d, found %d entries, and not the %d that pass %v", search.Call, search.Caller, len(reply.Entries), len(want), request)
		case reply.LastPosition > request.GetLastPosition() || upTo(reply.LastPosition) < upTo(r.ShownBefore(search.Sent)):
			r.Break(Ordered, "%v says that the range of %v ends at %d", search.Call, request, reply.LastPosition)
		case reply.ThroughPosition <= request.AfterPosition && reply.ThroughPosition < reply.LastPosition:
			r.Break(Ordered, "%v has not gone on from %v", search.Call, request)
		}
	}
}

// These mutations need a record that has searches.
var searchMutations = []mutation{
	misreport("a search misses a transfer", Ordered, SearchLog, func(r *api.SearchLogResponse) bool { return dropFirst(&r.Entries) }),
	misreport("a search finds another amount", Ordered, SearchLog, func(r *api.SearchLogResponse) bool {
		return alter(r.Entries, always, func(entry *api.Entry) { entry.TransferOrNote().Amount++ })
	}),
	{"a search ends early", Ordered, func(e *Evidence) {
		call := e.call(SearchLog, func(c *Call) bool { return len(decode[api.SearchLogResponse](c.Reply).Entries) > 0 })
		call.Sent, call.Done = call.Sent+int64(time.Hour), call.Done+int64(time.Hour)
		rewrite(call, func(r *api.SearchLogResponse) {
			r.ThroughPosition, r.LastPosition, r.Entries = r.Entries[0].Position-1, r.Entries[0].Position-1, nil
		})
	}},
}
