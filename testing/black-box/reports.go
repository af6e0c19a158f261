// The check of the client libraries and the command line. The programs in traffic/ pay through them during the faults,
// and write down what they were told. Each transfer has a reference of its own, by which it is found in the log.

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"blackbox/api"
)

// How far past its deadline a call may end, on a machine that is busy with the cluster too.
const deadlineSlack = 2 * time.Second

// A Report is what one call of a client said about one transfer.
type Report struct {
	Client      string
	Reference   string
	Said        string // "accepted", "not run", "unknown" or "fenced"
	Position    uint64 // 0 if it gave none
	Amount      uint64
	Incarnation uint64 // the one that a fence named, or 0 if the client does not say
	LateMs      int64  `json:"late_ms"` // how long after its deadline the call ended
	Detail      string
}

// ReadReports reads a file of JSON objects.
func ReadReports(path string) ([]Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reports := []Report{}
	for decoder := json.NewDecoder(file); ; {
		var report Report
		if err := decoder.Decode(&report); err == io.EOF {
			return reports, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		reports = append(reports, report)
	}
}

func (r *Replay) noteReports() {
	for _, report := range r.reports {
		r.reported[report.Reference] = nil
	}
}

// keepReported keeps an accepted entry, if it is a transfer that some report is about.
func (r *Replay) keepReported(entry *api.Entry) {
	if earlier, isReported := r.reported[entry.TransferOrNote().GetReference()]; isReported && !isExpiry(entry) {
		r.reported[entry.TransferOrNote().GetReference()] = append(earlier, entry)
	}
}

func (r *Replay) checkReports() {
	for _, report := range r.reports {
		r.Count("reports: "+report.Client+", "+report.Said, 1)
		entries := r.reported[report.Reference]
		isRight := len(entries) <= 1
		switch report.Said {
		case "accepted":
			isRight = len(entries) == 1 && entries[0].TransferOrNote().Amount == report.Amount && (report.Position == 0 || report.Position == entries[0].Position)
		case "not run":
			isRight = len(entries) == 0
		case "fenced":
			// A command that names the incarnation is sent again, and may then be accepted.
			isRight = report.Incarnation == 0 && len(r.restores) > 0 && len(entries) == 0 || slices.Contains(r.restores, report.Incarnation) && isRight
		case "unknown":
		default:
			isRight = false
		}
		if !isRight {
			r.Break(Clients, "%+v, and the log accepted it %d times: %v", report, len(entries), entries)
		}
		if r.Peak("ms by which a client passed its deadline, at most", int(report.LateMs)); report.LateMs > deadlineSlack.Milliseconds() {
			r.Break(Clients, "a call passed its deadline: %+v", report)
		}
	}
}
