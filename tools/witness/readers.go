// The reading clients. They never turn away from a replica: one that is frozen, cut off or just back must
// find questions waiting.

package main

import (
	"math/rand/v2"
	"time"

	"witness/api"
)

const (
	readGap  = 10 * time.Millisecond
	probeGap = 100 * time.Millisecond
)

func (l *Load) read(replica int) {
	waiting := make(chan struct{}, 100)
	for ; l.running(); time.Sleep(readGap) {
		select {
		case waiting <- struct{}{}:
			l.pending.Go(func() {
				l.readOnce(replica)
				<-waiting
			})
		default:
		}
	}
}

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

// follow takes the log as it grows, resuming at another replica every second. An entry that is shown before
// it is committed, and then lost, will differ from the final log.
func (l *Load) follow() {
	for after := l.newest.Load(); l.running(); time.Sleep(readGap) {
		request := &api.ReadLogRequest{AfterPosition: after, Follow: true}
		after += l.Excerpt(Call{Replica: l.anyReplica()}, time.Second, request).Count
	}
}
