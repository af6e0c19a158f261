// The checks of changes of members, which compare the log's rosters with each other and with the replicas' statuses.

package main

import (
	"cmp"
	"fmt"

	"blackbox/api"
)

const rostersLogged = "members: rosters in the log"

// Rosters has what the log has said so far about the cluster's members.
type Rosters struct {
	last        *api.Members
	known       map[uint32]bool     // every member that a roster has had
	retired     map[memberOf]uint64 // the position at which each member lost its seat
	incarnation uint64
}

type memberOf struct {
	incarnation uint64
	member      uint32
}

func NewRosters() Rosters { return Rosters{known: map[uint32]bool{}, retired: map[memberOf]uint64{}} }

// restart follows a restore, after which the cluster has new founders and counts its members again.
func (r *Rosters) restart(incarnation uint64) {
	r.last, r.incarnation = nil, incarnation
	clear(r.known)
}

func placeOf(roster *api.Members, member uint32) *api.Place {
	for _, place := range roster.GetPlaces() {
		if place.Member == member {
			return place
		}
	}
	return nil
}

// seats returns how many of the recorded replicas vote at a time.
func (h *History) seats() int {
	for _, s := range h.statuses {
		if serves(s.GetStatusResponse) && s.MembersSerial > 0 {
			return int(s.Replicas)
		}
	}
	return h.replicas
}

// checkRoster checks that a roster follows the last, uses no number or place twice, and seats no retired member.
func (r *Replay) checkRoster(entry *api.Entry) {
	if entry.Outcome != accepted {
		r.Count("members: rosters refused", 1)
		return
	}
	roster, last, seats := entry.GetControl().GetMembers(), r.rosters.last, uint32(r.seats())
	r.Count(rostersLogged, 1)
	if roster.Serial != last.GetSerial()+1 || r.model.level < finalityLevel {
		r.Break(Members, "%v does not follow the serial %d at level %d", entry, last.GetSerial(), r.model.level)
	}
	taken := map[uint32]bool{}
	for _, place := range roster.Places {
		isReused := r.rosters.known[place.Member] && placeOf(last, place.Member) == nil
		if taken[place.Replica] || placeOf(roster, place.Member) != place || isReused || place.Replica < seats && r.rosters.retired[memberOf{r.rosters.incarnation, place.Member}] != 0 {
			r.Break(Members, "position %d may not have {%v}", entry.Position, place)
		}
		taken[place.Replica], r.rosters.known[place.Member] = true, true
	}
	for _, was := range last.GetPlaces() {
		if is := placeOf(roster, was.Member); was.Replica < seats && (is == nil || is.Replica != was.Replica) {
			r.rosters.retired[memberOf{r.rosters.incarnation, was.Member}] = entry.Position
			r.Count("members: retired", 1)
			r.notes = append(r.notes, fmt.Sprintf("%s member %d is retired at position %d", clock(int64(entry.Time)), was.Member, entry.Position))
			if !is.GetRetired() || taken[was.Replica] {
				r.Break(Members, "position %d does not retire member %d and leave its seat vacant", entry.Position, was.Member)
			}
		}
	}
	r.rosters.last = roster
}

// checkLeaders checks that no standby leads, and that no member begins to lead after clients were shown its retirement.
func (r *Replay) checkLeaders() {
	firstSeen := map[uint64]int64{}
	for _, s := range r.statuses {
		if firstSeen[s.View] == 0 {
			firstSeen[s.View] = s.Sent
		}
		retired := r.rosters.retired[memberOf{s.Incarnation, s.Member}]
		if s.Role == api.Role_ROLE_PRIMARY && s.Replicas > 0 && (s.GetReplica() >= s.Replicas || retired != 0 && retired <= r.ShownBefore(firstSeen[s.View])) {
			r.Break(Members, "%v says that member %d, which has no seat, leads view %d", s.Call, s.Member, s.View)
		}
	}
}

// checkMachines checks that the log gives each member one machine in an incarnation, and only from level 6.
func (r *Replay) checkMachines(entry *api.Entry) {
	r.Count("members: lists of machines in the log", 1)
	list := entry.GetControl().GetMachines()
	isRight := entry.Outcome == accepted && r.model.level >= machinesLevel
	for _, it := range list.Members {
		name := [2]uint64{list.Incarnation, uint64(it.Member)}
		isRight = isRight && cmp.Or(r.machines[name], it.Machine) == it.Machine
		r.machines[name] = it.Machine
	}
	if !isRight {
		r.Break(Rules, "nothing called for %v", entry)
	}
}
