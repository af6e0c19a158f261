package main

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
)

func TestOneRefusalOfOldHistoryNeedsAnExcuse(t *testing.T) {
	at := int64(time.Minute)
	offline := Faults{{at: at - 1, kind: "offline", replica: 5}, {at: at, kind: "online", replica: 5}}
	for _, refused := range []Call{
		{Method: ReadLog, Old: true},
		{Method: GetStatement, Message: "no answer could be had, as the answer is in the archive"},
	} {
		refused.Replica, refused.Sent, refused.Done, refused.Code = 5, at, at+1, codes.Unavailable
		broken := func(faults Faults) int {
			verdict := NewVerdict()
			checkReadsServed(NewHistory([]*Call{&refused}), Given{faults: faults}, verdict)
			return verdict.broken[OldReads]
		}
		if broken(Faults{}) != 1 || broken(offline) != 0 {
			t.Errorf("%v breaks history %d times with no fault, and %d with no store", &refused, broken(Faults{}), broken(offline))
		}
	}
}
