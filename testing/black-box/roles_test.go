package main

import (
	"testing"

	"google.golang.org/grpc/codes"
)

func TestAForbiddenCallMustNeitherBeAnsweredNorRun(t *testing.T) {
	for _, it := range []struct {
		code     codes.Code
		isLogged bool
		broken   int
	}{{codes.PermissionDenied, false, 0}, {codes.PermissionDenied, true, 1}, {codes.Unavailable, true, 1}, {codes.OK, false, 1}} {
		call := &Call{Method: CreateTransfers, Holder: "auditor", Forbidden: true, Name: Name{newID(), 1}, Code: it.code}
		r := &Replay{History: NewHistory([]*Call{call}), Verdict: NewVerdict()}
		r.writes[call.Name].logged = it.isLogged
		if r.checkRoles(); r.broken[Roles] != it.broken {
			t.Errorf("%+v breaks %v", it, r.broken)
		}
	}
}
