// What a check concludes, and the figures that show how much it saw.

package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Promise is one thing that can break. "Verified" and "wary" are not among them: they say that these
// hold whatever is done to disks and to replicas, so it is the faults that test them.
type Promise string

const (
	Durable      Promise = "durable"
	Ordered      Promise = "ordered"
	Linearizable Promise = "linearizable"
	Once         Promise = "once"
	Convergent   Promise = "convergent"
	Rules        Promise = "rules"
	Expiry       Promise = "expiry"
	Answered     Promise = "answered"
	Serving      Promise = "serving"
)

var promises = []Promise{Durable, Ordered, Linearizable, Once, Convergent, Rules, Expiry, Answered, Serving}

const examplesKept = 5

type Verdict struct {
	broken   map[Promise]int
	examples map[Promise][]string
	figures  map[string]int
	notes    []string
}

// Given is what a check is told, beyond the record and the log.
type Given struct {
	skewedClocks bool          // more than two were wrong, so real time promises nothing
	clockSlack   time.Duration // how early a hold may be
	faults       Faults        // nil if they are not known
}

// Check holds a history and a log against every promise.
func Check(h *History, log Log, given Given) *Verdict {
	v := &Verdict{broken: map[Promise]int{}, examples: map[Promise][]string{}, figures: map[string]int{}}
	checkLog(h, log, given, v)
	checkOrder(h, v)
	checkPurses(h, v)
	checkErrors(h, v)
	checkPromptness(h, v)
	checkReplicas(h, v)
	checkServing(h, given, v)
	return v
}

func (v *Verdict) Break(promise Promise, format string, arguments ...any) {
	if v.broken[promise]++; v.broken[promise] <= examplesKept {
		v.examples[promise] = append(v.examples[promise], fmt.Sprintf("%.400s", fmt.Sprintf(format, arguments...)))
	}
}

func (v *Verdict) Count(figure string, more int) { v.figures[figure] += more }

func (v *Verdict) Peak(figure string, value int) { v.figures[figure] = max(v.figures[figure], value) }

func (v *Verdict) Print() {
	for _, note := range v.notes {
		fmt.Println(note)
	}
	for _, figure := range slices.Sorted(maps.Keys(v.figures)) {
		fmt.Printf("%12d  %s\n", v.figures[figure], figure)
	}
	for _, promise := range promises {
		if v.broken[promise] == 0 {
			fmt.Printf("held    %s\n", promise)
			continue
		}
		fmt.Printf("BROKEN  %s, %d times\n", promise, v.broken[promise])
		for _, example := range v.examples[promise] {
			fmt.Printf("          %s\n", example)
		}
	}
}

func (c *Call) String() string {
	return fmt.Sprintf("%s at replica %d from %s to %s", c.Method, c.Replica, clock(c.Sent), clock(c.Done))
}
