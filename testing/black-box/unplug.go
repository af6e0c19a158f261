// The unplug command, a power cut for one ext4 file system: everything not yet written to its device is dropped,
// including its journal.

package main

import (
	"flag"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	shutDown    = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush  = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
	loopDevices = 7          // the major device number of loop devices
)

func unplugCommand(flags *flag.FlagSet) func() error {
	path := flags.String("mount", "", "where an ext4 image is mounted; it must be mounted again afterwards")
	return func() error {
		directory, err := os.Open(*path)
		if err != nil {
			return err
		}
		defer directory.Close()
		var here, above unix.Stat_t
		unix.Fstat(int(directory.Fd()), &here)
		unix.Stat(*path+"/..", &above)
		if unix.Major(here.Dev) != loopDevices || here.Dev == above.Dev {
			return fmt.Errorf("%s is not where a loop device is mounted, so it may hold something that matters", *path)
		}
		return unix.IoctlSetPointerInt(int(directory.Fd()), shutDown, noLogFlush)
	}
}
