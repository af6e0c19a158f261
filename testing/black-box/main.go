// Blackbox tests a mendlog cluster from outside, using only its documented API. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"
)

const usage = `usage: blackbox COMMAND [FLAGS]

  record   drive a cluster, and write down every call
  check    check a record, and the cluster's log, against each guarantee
  restored check a restored ledger against a record that ends in the outage, and open it
  tamper   falsify a correct record in many ways, and make sure that check notices each
  damage   corrupt sectors in a replica's directory
  mangle   zero or misdirect the last writes of a stopped replica's superblock and log
  store    serve a directory as a slow S3 bucket
  unplug   cut the power of a file system in an image
  device   serve an image as a disk that loses unflushed writes, fails or slows
  blur     delay, reorder, repeat and lose the packets of a TUN device
  distance delay them all alike, or as standard input says for each pair of sites
  probe    print each time that this machine delays a sleep or a flush

Each takes -h. It exits 0 if all held, 1 if a guarantee broke, and 2 if it could not apply.`

const usualClockSlack = 250 * time.Millisecond

var errBroken = errors.New("a guarantee broke")

func main() {
	commands := map[string]func(*flag.FlagSet) func() error{
		"record": recordCommand, "check": checkCommand, "restored": restoredCommand, "tamper": tamperCommand, "damage": damageCommand,
		"mangle": mangleCommand, "store": storeCommand, "unplug": unplugCommand, "device": deviceCommand, "blur": blurCommand, "distance": distanceCommand, "probe": probeCommand,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	run := commands[os.Args[1]](flags)
	flags.Parse(os.Args[2:])
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		if errors.Is(err, errBroken) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

// commonFlags defines the flags that several commands share. It returns the record's path, and a function that
// connects to the cluster once the flags are parsed.
func commonFlags(flags *flag.FlagSet) (*string, func() (*Cluster, error)) {
	addresses := flags.String("addresses", "", "where every replica listens for clients, in order, with commas")
	path := flags.String("record", "blackbox.record", "the record's file")
	return path, func() (*Cluster, error) {
		if *addresses == "" {
			return nil, errors.New("--addresses is needed, as in a:7400,b:7400,c:7400")
		}
		return Dial(strings.Split(*addresses, ","))
	}
}

func recordCommand(flags *flag.FlagSet) func() error {
	path, dial := commonFlags(flags)
	var load Load
	flags.DurationVar(&load.Duration, "duration", time.Minute, "how long to write; all faults must end by then")
	flags.DurationVar(&load.SettleTimeout, "settle-timeout", 2*time.Minute, "how long after that the cluster may take to settle")
	flags.BoolVar(&load.Settles, "settle", true, "wait for the cluster and make the closing calls; false for a record that ends in an outage")
	flags.Float64Var(&load.Rate, "rate", 10_000, "transfers a second to offer")
	flags.IntVar(&load.Banks, "clients", 200, "writing clients")
	flags.IntVar(&load.Accounts, "accounts", 5_000, "accounts that they share")
	flags.BoolVar(&load.Controls, "controls", true, "freeze, suspend and cap banks 1 to 4, and close cycles; give other traffic other banks")
	flags.BoolVar(&load.Abandons, "abandon", true, "keep starting searches of all history, and hang up on them")
	bankCerts := flags.String("bank-certs", "", "a directory with the certificates of banks 1 to 5, to call as them too")
	hasRoles := flags.Bool("roles", false, "also call as auditor, monitor and bank-1-readonly, whose certificates are in that directory")
	return func() (err error) {
		cluster, err := dial()
		if err != nil {
			return err
		}
		if *bankCerts != "" {
			if err := cluster.DialAsMembers(*bankCerts, *hasRoles); err != nil {
				return err
			}
		}
		if cluster.recorder, err = NewRecorder(*path); err != nil {
			return err
		}
		// On a busy machine each collection stops every client for a long time, and the heap is small.
		debug.SetGCPercent(800)
		return errors.Join(load.Run(cluster), cluster.recorder.Close())
	}
}

func checkCommand(flags *flag.FlagSet) func() error {
	path, dial := commonFlags(flags)
	var given Given
	flags.BoolVar(&given.skewedClocks, "skewed-clocks", false, "over two clocks were wrong, so judge expiry by the log's times alone")
	flags.DurationVar(&given.clockSlack, "clock-slack", usualClockSlack, "how far the right clocks differ, plus 50 ms")
	flags.BoolVar(&given.isUpgrade, "upgrade", false, "the record spans an upgrade, which may leave a proposal open")
	reports := flags.String("reports", "", "a file of what the client libraries and the command line told their callers")
	faults := flags.String("faults", "", "a file that says which replicas suffered when, to judge the pauses by")
	releases := flags.String("releases", "", "a file like that of --faults, which has each start of a replica, and says whether it was of the previous release")
	kept := flags.String("log", "", "a file in which to keep the log; if it exists, it is checked in place of the cluster's")
	flags.StringVar(&given.exports, "exports", "", "a directory to which mendlog export followed the log, and wrote some cycles, as CSV")
	return func() error {
		cluster, err := dial()
		if err != nil {
			return err
		}
		calls, err := ReadRecord(*path)
		if err != nil {
			return err
		}
		if *faults != "" {
			if given.faults, err = ReadFaults(*faults); err != nil {
				return err
			}
		}
		if *releases != "" {
			if given.releases, err = ReadFaults(*releases); err != nil {
				return err
			}
		}
		if *reports != "" {
			if given.reports, err = ReadReports(*reports); err != nil {
				return err
			}
		}
		history := NewHistory(calls)
		log := cluster.Log(0, history.End())
		if *kept != "" {
			log = keptIn(*kept, log)
		}
		return Check(history, log, given).Report(given.judged()...)
	}
}
