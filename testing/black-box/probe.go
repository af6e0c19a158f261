// The probe command, which shows when the machine itself stalls. Its lines help to explain a failure, and excuse nothing.

package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"time"
)

func probeCommand(flags *flag.FlagSet) func() error {
	path := flags.String("file", "", "a file to write and flush, on a disk that suffers no faults")
	limit := flags.Duration("limit", 50*time.Millisecond, "print each sleep or flush that takes longer")
	watch := func(what string, step func() error) (err error) {
		for err == nil {
			start := now()
			time.Sleep(5 * time.Millisecond)
			if err = step(); time.Duration(now()-start) > *limit {
				fmt.Printf("%s the machine stalls %s for %d ms\n", clock(start), what, time.Duration(now()-start).Milliseconds())
			}
		}
		return err
	}
	return func() error {
		file, err := os.Create(*path)
		if err != nil {
			return err
		}
		go watch("a sleep", func() error { return nil })
		return watch("a flush", func() error {
			_, err := file.WriteAt(make([]byte, 4096), 0)
			return errors.Join(err, file.Sync())
		})
	}
}
