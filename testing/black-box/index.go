// The work on each entry that does not depend on the model. It runs on all cores, ahead of the replay, which is serial.

package main

import (
	"sync"

	"blackbox/api"
)

const shards = 8

// A FirstUse describes the first entry in which a sender used a transfer ID.
type FirstUse struct {
	position uint64
	paidDate uint64 // the transfer's date if the log says that it was accepted, and otherwise 0
}

// An Index has the first use of every transfer ID in the part of the log that has been read. That part can be ahead of
// the replay.
type Index [shards]struct {
	sync.Mutex
	uses map[SentID]FirstUse
}

func NewIndex(entries uint64) *Index {
	index := new(Index)
	for i := range index {
		index[i].uses = make(map[SentID]FirstUse, entries/shards)
	}
	return index
}

func (id SentID) shard() int { return int(id.id[len(id.id)-1]) % shards }

// Find returns the position of an ID's first use, or 0 if it has none.
func (x *Index) Find(id SentID) uint64 {
	shard := &x[id.shard()]
	shard.Lock()
	defer shard.Unlock()
	return shard.uses[id].position
}

// An Item is an entry of the log, with the results of the work that was done ahead of the replay.
type Item struct {
	*api.Entry
	digest uint64
	id     SentID // set, like first, only for a transfer that is not an expiry
	first  FirstUse
}

// reusesID reports whether the transfer's sender had used its ID in an earlier entry.
func (item Item) reusesID() bool {
	return item.first.position != 0 && item.first.position != item.Position
}

// add indexes the next entries of the log.
func (x *Index) add(entries []*api.Entry) []Item {
	items := make([]Item, len(entries))
	inParallel(shards, func(part int) {
		for i := part * len(items) / shards; i < (part+1)*len(items)/shards; i++ {
			if items[i] = (Item{Entry: entries[i], digest: digest(entries[i])}); isPayment(entries[i]) {
				items[i].id = SentID{entries[i].SenderBank, idOf(entries[i].TransferOrNote().Id)}
			}
		}
	})
	inParallel(shards, func(number int) {
		shard := &x[number]
		for i := range items {
			item := &items[i]
			if item.id.shard() != number || !isPayment(item.Entry) {
				continue
			}
			shard.Lock()
			if item.first = shard.uses[item.id]; item.first.position == 0 {
				if item.first.position = item.Position; item.Outcome == accepted {
					item.first.paidDate = item.TransferOrNote().CreatedAt
				}
				shard.uses[item.id] = item.first
			}
			shard.Unlock()
		}
	})
	return items
}

// Ahead iterates over a log as items, and indexes the next chunks while the caller works on one.
func (x *Index) Ahead(log Log) func(func([]Item, error) bool) {
	type chunk struct {
		items []Item
		err   error
	}
	return func(yield func([]Item, error) bool) {
		chunks, stop := make(chan chunk, 2), make(chan struct{})
		defer close(stop)
		go func() {
			defer close(chunks)
			for entries, err := range log {
				select {
				case chunks <- chunk{x.add(entries), err}:
				case <-stop:
					return
				}
			}
		}()
		for next := range chunks {
			if !yield(next.items, next.err) {
				return
			}
		}
	}
}

// inParallel calls do with each number below count, all at once, and waits for the calls.
func inParallel(count int, do func(int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { do(i) })
	}
	all.Wait()
}
