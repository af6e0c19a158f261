// The damage command, which corrupts sectors of the files in a replica's directory, whether or not it is running.

package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const sectorSize = 512

func damageCommand(flags *flag.FlagSet) func() error {
	directory := flags.String("data", "", "the replica's directory")
	count := flags.Int("sectors", 20, "how many to corrupt")
	return func() error {
		var paths []string
		filepath.WalkDir(*directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return nil // files come and go
		})
		if len(paths) == 0 {
			return errors.New("--data must name a directory with files in it")
		}
		for tries := 100 * *count; *count > 0 && tries > 0; tries-- {
			if corrupt(paths[rand.IntN(len(paths))]) {
				*count--
			}
		}
		return nil
	}
}

// corrupt picks a sector that is not all zeros, and flips a bit in it, zeroes it, or overwrites it with another.
func corrupt(path string) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() < sectorSize {
		return false
	}
	pick := func() ([]byte, int64) {
		sector, offset := make([]byte, sectorSize), rand.Int64N(info.Size()/sectorSize)*sectorSize
		file.ReadAt(sector, offset)
		return sector, offset
	}
	sector, offset := pick()
	if !slices.ContainsFunc(sector, func(b byte) bool { return b != 0 }) {
		return false
	}
	how := []string{"flipped", "zeroed", "misdirected"}[rand.IntN(3)]
	switch how {
	case "flipped":
		sector[rand.IntN(sectorSize)] ^= 1 << rand.IntN(8)
	case "zeroed":
		clear(sector)
	default:
		sector, _ = pick()
	}
	if _, err := file.WriteAt(sector, offset); err != nil || file.Sync() != nil {
		return false
	}
	fmt.Println(how, path, offset)
	return true
}
