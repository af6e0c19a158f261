// The distance command: links between sites, each with a delay, a rate and random loss.

package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// A narrow link drops a packet that would wait longer than this.
const longestQueue = 50 * time.Millisecond

type siteLink struct {
	sync.Mutex
	roundTrip     time.Duration
	loss, megabit float64
	idleAt        time.Time
	inFlight      chan func()
}

// distanceCommand reads lines of "FROM TO ROUND_TRIP_MS LOSS MBIT_S", which change one direction between two sites. A
// rate of 0 is unlimited. A packet's site is half the third byte of its IPv4 address.
func distanceCommand(flags *flag.FlagSet) func() error {
	device := flags.String("device", "", "the TUN device")
	roundTrip := flags.Duration("round-trip", 10*time.Millisecond, "each packet is held for half of this")
	return func() error {
		var links [3][3]siteLink
		for nth := range 9 {
			link := &links[nth/3][nth%3]
			link.roundTrip, link.inFlight = *roundTrip, make(chan func(), 1<<16)
			go func() {
				for arrive := range link.inFlight {
					arrive()
				}
			}()
		}
		go func() {
			for {
				var from, to, milliseconds int
				var loss, megabit float64
				if _, err := fmt.Scanln(&from, &to, &milliseconds, &loss, &megabit); err != nil {
					return
				}
				link := &links[from][to]
				link.Lock()
				link.roundTrip, link.loss, link.megabit = time.Duration(milliseconds)*time.Millisecond, loss, megabit
				link.Unlock()
			}
		}()
		return takePackets(*device, func(packet []byte, release func()) {
			links[packet[14]/2%3][packet[18]/2%3].carry(len(packet), release)
		})
	}
}

func (link *siteLink) carry(bytes int, release func()) {
	link.Lock()
	defer link.Unlock()
	queued := max(0, time.Until(link.idleAt))
	if rand.Float64() < link.loss || queued > longestQueue {
		return
	}
	if link.megabit > 0 {
		queued += time.Duration(float64(bytes) * 8000 / link.megabit)
	}
	link.idleAt = time.Now().Add(queued)
	due := link.idleAt.Add(link.roundTrip / 2)
	link.inFlight <- func() { time.Sleep(time.Until(due)); release() }
}
