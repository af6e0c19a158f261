// The reading clients. Each stays with one replica whatever happens, so that a replica that is frozen, partitioned
// or just restarted always has reads waiting.

package main

import (
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

const (
	readGap       = 10 * time.Millisecond
	probeGap      = 100 * time.Millisecond
	longestSearch = 30 * time.Second // the range of time of a look-up that has one
	maxLargeReads = 8                // large reads at once, at most

	// Reads are drawn from three size classes, because a replica queues them by size. These are the largest of each.
	smallRead, pageRead, largestRead = 64, 256, 10_000
)

// A Sample holds some things from throughout the run, such as the IDs of transfers.
type Sample[T any] struct {
	mutex sync.Mutex
	items []T
}

func (s *Sample[T]) add(item T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.items = append(s.items, item)
}

func (s *Sample[T]) all() []T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.items
}

// pick returns one of the newest few items or, as often, one of any age. It returns zero if there are none.
func (s *Sample[T]) pick() (item T) {
	items := s.all()
	if len(items) == 0 {
		return item
	}
	if oneIn(2) {
		items = items[max(0, len(items)-10):]
	}
	return items[rand.IntN(len(items))]
}

// repeatedly starts a read after each gap until the load ends, unless a hundred are still waiting.
func (l *Load) repeatedly(gap time.Duration, read func()) {
	waiting := make(chan struct{}, 100)
	for ; l.running(); time.Sleep(gap) {
		select {
		case waiting <- struct{}{}:
			l.pending.Go(func() {
				read()
				<-waiting
			})
		default:
		}
	}
}

func (l *Load) read(replica int) { l.repeatedly(readGap, func() { l.readOnce(replica) }) }

func (l *Load) readOnce(replica int) {
	call := Call{Replica: replica}
	switch draw := rand.IntN(500); {
	case draw == 0:
		call.Method = GetStateHash
		l.Ask(call, callLimit, &api.GetStateHashRequest{}, new(api.GetStateHashResponse))
	case draw < 25:
		newest := l.newest.Load()
		request := &api.ReadLogRequest{AfterPosition: newest - min(newest, 50), Limit: 1_000}
		if oneIn(2) {
			request.AfterPosition = rand.Uint64N(newest)
		}
		l.Excerpt(call, callLimit, request)
	case draw < 100:
		request := &api.GetStatementRequest{Account: l.anyAccount(), Limit: 1 + rand.Uint32N(20)}
		if oneIn(3) {
			request.BeforePosition = rand.Uint64N(l.newest.Load())
		}
		call.Method = GetStatement
		l.Ask(call, callLimit, request, new(api.GetStatementResponse))
	case draw < 110:
		request := l.search(3)
		since := began.UnixNano() + rand.Int64N(now()-began.UnixNano())
		request.Since, request.Until = proto.Uint64(uint64(since)), proto.Uint64(uint64(since+rand.Int64N(int64(longestSearch))))
		call.Method = GetTransfers
		l.Ask(call, callLimit, request, new(api.GetTransfersResponse))
	case draw < 120 && l.level.Load() >= finalityLevel:
		request := l.search(3)
		request.OwnOnly, request.IncludeKept = true, true
		call.Method = GetTransfers
		l.Ask(call, callLimit, request, new(api.GetTransfersResponse))
	case draw < 300:
		request := &api.GetTransfersRequest{Ids: []string{newID()}}
		for i, first := 0, rand.IntN(len(l.recent)); i < 8; i++ {
			if transfer := l.recent[(first+i)%len(l.recent)].Load(); transfer != nil {
				request.Ids = append(request.Ids, transfer.Id)
			}
		}
		call.Method = GetTransfers
		l.Ask(call, callLimit, request, new(api.GetTransfersResponse))
	default:
		request := &api.GetAccountsRequest{Ids: []uint64{l.anyAccount(), l.firstAccount - 1, l.anyAccount()}}
		call.Method = GetAccounts
		l.Ask(call, callLimit, request, new(api.GetAccountsResponse))
	}
}

// readMuch sends large reads in bursts, so that some must queue.
func (l *Load) readMuch(replica int) {
	for ; l.running(); time.Sleep(rand.N(time.Second)) {
		var all sync.WaitGroup
		for range 1 + rand.IntN(maxLargeReads) {
			all.Go(func() { l.readMany(replica, largeSize()) })
		}
		all.Wait()
	}
}

func largeSize() int {
	switch draw := rand.IntN(20); {
	case draw == 0:
		return []int{smallRead + 1, pageRead, pageRead + 1, largestRead}[rand.IntN(4)]
	case draw < 7:
		return smallRead + 1 + rand.IntN(pageRead-smallRead)
	}
	return pageRead + 1 + rand.IntN(1+rand.IntN(largestRead-pageRead))
}

func (l *Load) readMany(replica, items int) {
	call := Call{Replica: replica}
	switch rand.IntN(6) {
	case 0:
		l.Excerpt(call, callLimit, &api.ReadLogRequest{AfterPosition: rand.Uint64N(l.newest.Load()), Limit: uint64(items)})
	case 1:
		// The first accounts have the longest statements.
		request := &api.GetStatementRequest{Account: l.firstAccount + rand.Uint64N(uint64(min(l.Accounts, 10))), Limit: uint32(items)}
		if oneIn(3) {
			request.BeforePosition = rand.Uint64N(l.newest.Load())
		}
		call.Method = GetStatement
		l.Ask(call, callLimit, request, new(api.GetStatementResponse))
	case 2:
		request := &api.GetAccountsRequest{}
		for range items {
			request.Ids = append(request.Ids, l.anyAccount())
		}
		call.Method = GetAccounts
		l.Ask(call, callLimit, request, new(api.GetAccountsResponse))
	default:
		call.Method = GetTransfers
		l.Ask(call, callLimit, l.search(items), new(api.GetTransfersResponse))
	}
}

// search builds a look-up of mostly old transfers, with some that are in flight or were never sent.
func (l *Load) search(items int) *api.GetTransfersRequest {
	request, sent := &api.GetTransfersRequest{}, l.sent.all()
	for range items {
		if fresh := l.recent[rand.IntN(len(l.recent))].Load(); fresh != nil && oneIn(20) {
			request.Ids = append(request.Ids, fresh.Id)
		} else if len(sent) == 0 || oneIn(20) {
			request.Ids = append(request.Ids, newID())
		} else {
			request.Ids = append(request.Ids, sent[rand.IntN(len(sent))])
		}
	}
	return request
}

// follow reads the log as it grows, resuming at another replica every second. If a replica streams an entry before
// it is committed, and that entry is then lost, the stream will differ from the final log.
func (l *Load) follow() {
	for after := l.newest.Load(); l.running(); time.Sleep(readGap) {
		request := &api.ReadLogRequest{AfterPosition: after, Follow: true}
		after += l.Excerpt(Call{Replica: l.anyReplica()}, time.Second, request).Count
	}
}
