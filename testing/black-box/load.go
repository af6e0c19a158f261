// The record command's phases: open accounts, write and read while faults are injected from outside, and then make
// closing calls to every replica. Nothing is checked here.

package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"blackbox/api"
)

const (
	longestHold  = 3 // seconds
	expiryGrace  = 5 * time.Second
	accountRange = 1 << 20 // all our account numbers are less than this above the first
	pairBank     = 900     // owns the account pairs; no control touches it
)

// A Load is the settings and the shared state of one recording.
type Load struct {
	Duration, SettleTimeout time.Duration
	Rate                    float64
	Banks, Accounts         int
	Controls, Settles       bool
	Abandons                bool

	*Cluster
	firstAccount     uint64 // random, so that other traffic's accounts do not collide with ours
	end, giveUp      time.Time
	newest           atomic.Uint64 // the highest position acknowledged
	recent           [256]atomic.Pointer[api.Transfer]
	sent             Sample[string]
	operators, banks Samples
	closedCycles     atomic.Uint64
	level            atomic.Uint32 // the last that a serving replica has shown
	trees            SeenTrees
}

// Samples has what some clients' accepted transfers left for later reads and returns.
type Samples struct {
	payments, holds Sample[uint64] // their positions
	ids             Sample[SentID]
	originals       Sample[*api.GetReturnableResponse]
}

// samplesOf returns the operator's samples, or those that the banks share.
func (l *Load) samplesOf(caller uint32) *Samples {
	if caller == operator {
		return &l.operators
	}
	return &l.banks
}

func (l *Load) running() bool { return time.Now().Before(l.end) }

func (l *Load) beforeDeadline() bool { return time.Now().Before(l.giveUp) }

// Run drives the cluster for the whole duration, and then waits for it to settle.
func (l *Load) Run(cluster *Cluster) error {
	l.Cluster, l.firstAccount, l.giveUp = cluster, 1<<62|rand.Uint64N(1<<40)*accountRange, time.Now().Add(l.SettleTimeout)
	l.Connect()
	if !l.openAccounts() {
		return errors.New("the cluster opened no accounts; is it running at these addresses, with --insecure or the CA in MENDLOG_TLS_CA?")
	}
	early := l.newWriter().payEarly()
	if l.Controls {
		l.newWriter().provokeRefusals()
	}
	l.end = time.Now().Add(l.Duration)
	if l.giveUp = l.end; l.Settles {
		l.giveUp = l.end.Add(l.SettleTimeout)
	}
	l.trees.extended = map[uint64]bool{}
	fmt.Println(clock(now()), "recording")

	var clients, watchers sync.WaitGroup
	var written atomic.Bool
	for range l.Banks {
		clients.Go(l.newWriter().writeUntilDone)
	}
	for i := range pairs * clientsPerPair {
		clients.Go(func() { l.newWriter().usePair(1 + i%pairs) })
	}
	for bank := range l.members {
		for range clientsPerMember {
			clients.Go(l.newWriterFor(bank).actAsMember)
		}
	}
	for caller := range uint32(1 + len(l.members)) {
		for range returners {
			clients.Go(l.newWriterFor(caller).returnPayments)
		}
		for range idlers {
			clients.Go(l.newWriterFor(caller).idle)
		}
	}
	if l.Controls {
		clients.Go(l.newWriter().applyControls)
		clients.Go(l.newWriter().holdAcrossCycles)
		clients.Go(l.chooseWhatToTake)
		clients.Go(l.newWriter().recoverFromMule)
		clients.Go(l.newWriter().settleCycles)
		if l.denied != nil {
			clients.Go(l.newWriter().denyAndAllow)
		}
	}
	clients.Go(l.fund)
	for range 4 {
		clients.Go(l.shareIDs)
	}
	for i := range uint32(firmPayers) {
		clients.Go(func() { l.payFirmly(1 + i%memberBanks) })
	}
	clients.Go(l.follow)
	for replica := range l.replicas {
		clients.Go(func() { l.read(replica) })
		clients.Go(func() { l.readMuch(replica) })
		clients.Go(func() { l.enquire(replica) })
		clients.Go(func() { l.find(replica) })
		clients.Go(func() { l.fetchReceipts(replica) })
		clients.Go(func() { l.readOld(replica, early) })
		for holder := range l.holders {
			clients.Go(func() { l.actInRole(holder, replica) })
		}
		if l.Abandons {
			clients.Go(func() { l.abandonSearches(replica) })
		}
		for caller := range uint32(1 + len(l.members)) {
			watchers.Go(func() {
				for ; !written.Load(); time.Sleep(probeGap) {
					status := new(api.GetStatusResponse)
					if l.Ask(Call{Method: GetStatus, Replica: replica, Caller: caller}, callLimit, &api.GetStatusRequest{}, status) && serves(status) {
						l.level.Store(status.Level)
					}
				}
			})
		}
	}
	clients.Wait()
	l.pending.Wait()
	written.Store(true)
	watchers.Wait()

	if l.Settles {
		fmt.Println(clock(now()), "settling")
		l.settle()
		l.pending.Wait()
	}
	fmt.Println(clock(now()), "recorded")
	return nil
}

// openAccounts opens the writers' accounts, many with low overdraft limits and a few in another currency. It also
// opens two for each account pair, and one with no limit for each of the member banks.
func (l *Load) openAccounts() bool {
	var accounts []*api.Account
	for i := range l.Accounts + 2*pairs {
		account := &api.Account{Id: l.firstAccount + uint64(i), Bank: uint32(1 + i%900), Currency: "XTS"}
		if i >= l.Accounts {
			account.Bank, account.OverdraftLimit = pairBank, pairLimit
		} else if account.OverdraftLimit = uint64(i%4) * 5_000; i%100 == 99 {
			account.Currency = "XXX"
		}
		accounts = append(accounts, account)
	}
	for bank := uint32(1); bank <= memberBanks; bank++ {
		accounts = append(accounts, &api.Account{Id: l.unlimitedAccount(bank), Bank: bank, Currency: "XTS", OverdraftLimit: math.MaxInt64})
	}
	for bank := l.newWriter(); len(accounts) > 0; {
		count, name := min(len(accounts), 10_000), bank.nextName()
		request := &api.CreateAccountsRequest{ClientId: name.Client, RequestNumber: name.Number, Accounts: accounts[:count]}
		if bank.sendUntilAnswered(Call{Method: CreateAccounts, Name: name}, request) == nil {
			return false
		}
		accounts = accounts[count:]
	}
	return true
}

// settle gives the replicas time to repair themselves and the holds time to expire, and then makes the closing
// calls.
func (l *Load) settle() {
	expired := time.After(longestHold*time.Second + expiryGrace + time.Second)
	l.onEach(func(replica int) {
		l.awaitHealth(replica)
		// The first scrub may find and repair damage. The second must find none.
		for pass := 1; l.beforeDeadline(); time.Sleep(probeGap) {
			found := new(api.ScrubResponse)
			if l.Ask(closing(Scrub, replica), time.Until(l.giveUp), &api.ScrubRequest{}, found) {
				if found.DamagedBlocks == 0 || pass == 2 {
					return
				}
				pass++
			}
		}
	})
	<-expired
	// Make a last write, whose time in the log shows how far the cluster's clock has advanced.
	bank := l.newWriter()
	bank.send(bank.request(bank.payment()))
	l.onEach(l.awaitHealth)
	for !l.hashAtOnePosition() && l.beforeDeadline() {
		time.Sleep(time.Second)
	}
	l.onEach(func(replica int) {
		// This learns the incarnation, which no stream has shown if a restore outlasted the load.
		l.Excerpt(closing(ReadLog, replica), callLimit, &api.ReadLogRequest{Limit: 1})
		for range 20 {
			request := &api.ReadLogRequest{AfterPosition: rand.Uint64N(l.newest.Load()), Limit: 2_000}
			if l.Excerpt(closing(ReadLog, replica), callLimit, request).Count == 0 {
				break
			}
		}
		request := &api.GetAccountsRequest{}
		for i := range min(l.Accounts, 10_000) {
			request.Ids = append(request.Ids, l.firstAccount+uint64(i))
		}
		l.Ask(closing(GetAccounts, replica), callLimit, request, new(api.GetAccountsResponse))
		// Make large reads too, to check that no fault has left a read queue stuck.
		for _, items := range []int{pageRead, largestRead} {
			if !l.Ask(closing(GetTransfers, replica), callLimit, l.search(items), new(api.GetTransfersResponse)) {
				break
			}
		}
		l.fetchReceipt(closing(GetReceipt, replica), &api.GetReceiptRequest{Position: l.newest.Load()})
	})
	l.proveTrees()
}

func closing(method Method, replica int) Call {
	return Call{Method: method, Replica: replica, Closing: true}
}

func (l *Load) onEach(do func(replica int)) { inParallel(len(l.replicas), do) }

func serves(s *api.GetStatusResponse) bool {
	return s.Role == api.Role_ROLE_PRIMARY || s.Role == api.Role_ROLE_BACKUP
}

func healthy(s *api.GetStatusResponse) bool {
	return serves(s) && s.DamagedBlocks == 0 && s.MissingBlocks == 0 && s.Trouble == ""
}

func (l *Load) awaitHealth(replica int) {
	for ; ; time.Sleep(probeGap) {
		status := new(api.GetStatusResponse)
		l.Ask(closing(GetStatus, replica), callLimit, &api.GetStatusRequest{}, status)
		if healthy(status) && status.AppliedPosition >= l.newest.Load() || !l.beforeDeadline() {
			return
		}
	}
}

// hashAtOnePosition asks every replica for its state hash, and reports whether all answered at the same position.
func (l *Load) hashAtOnePosition() bool {
	hashes := make([]api.GetStateHashResponse, len(l.replicas))
	l.onEach(func(replica int) {
		l.Ask(closing(GetStateHash, replica), callLimit, &api.GetStateHashRequest{}, &hashes[replica])
	})
	for i := range hashes {
		if hashes[i].Position == 0 || hashes[i].Position != hashes[0].Position {
			return false
		}
	}
	return true
}
