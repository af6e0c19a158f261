// The mangle command, which damages the newest writes of a stopped replica: its superblock and the end of its log.
// Random damage seldom hits both. docs/design/format.md gives the layout.

package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
)

const (
	blockSize  = 4096
	secondSlot = 256 // how many blocks after a slot its twin lies
	// The damage reaches this far back into the log, which is beyond the batches that were not yet acknowledged.
	tailBlocks = 30
)

// A place is one block of a file.
type place struct {
	path  string
	block int
}

func mangleCommand(flags *flag.FlagSet) func() error {
	directory := flags.String("data", "", "the replica's directory")
	earlier := flags.String("misdirected-since", "", "an earlier copy of the file superblock; without it, the slots and the end of the log are zeroed")
	return func() error {
		tail, err := logTail(*directory)
		if err != nil {
			return err
		}
		superblock := filepath.Join(*directory, "superblock")
		if *earlier == "" {
			// Whatever marks the end of the log goes too.
			for last, i := tail[len(tail)-1], 1; i <= 8; i++ {
				if beyond := (place{last.path, last.block + i}); slices.Max(beyond.read()) != 0 {
					tail = append(tail, beyond)
				}
			}
			for _, at := range append(tail, place{superblock, 0}, place{superblock, 1}, place{superblock, secondSlot}, place{superblock, secondSlot + 1}) {
				err = errors.Join(err, at.write(make([]byte, blockSize)))
			}
			return err
		}
		// An address bit is stuck, so each write for a second slot has landed on the first, and the second is stale.
		for slot := range 2 {
			second := place{superblock, secondSlot + slot}
			err = errors.Join(err, place{superblock, slot}.write(second.read()), second.write(place{*earlier, second.block}.read()))
		}
		flipped := tail[0].read()
		flipped[100] ^= 1
		return errors.Join(err, tail[0].write(flipped))
	}
}

// logTail returns the last blocks of the log, in order. It knows a log block by its header.
func logTail(directory string) (tail []place, err error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "log-*"))
	var last uint64
	for _, path := range slices.Backward(paths) {
		bytes, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for block := len(bytes)/blockSize - 1; block >= 0 && len(tail) < tailBlocks; block-- {
			header := bytes[block*blockSize:]
			version, kind, size, index := header[40], header[41], binary.LittleEndian.Uint16(header[42:]), binary.LittleEndian.Uint64(header[56:])
			isLog := version != 0 && kind == 0 && size != 0 && size < blockSize && binary.LittleEndian.Uint64(header[48:]) == 0
			if isLog && (len(tail) == 0 || index < last) {
				tail, last = slices.Insert(tail, 0, place{path, block}), index
			}
		}
	}
	if len(tail) == 0 {
		return nil, errors.New("--data must name a directory with a log in it")
	}
	return tail, nil
}

// read returns the block's bytes, with zeros for any that the file lacks.
func (p place) read() []byte {
	bytes := make([]byte, blockSize)
	if file, err := os.Open(p.path); err == nil {
		file.ReadAt(bytes, int64(p.block)*blockSize)
		file.Close()
	}
	return bytes
}

func (p place) write(bytes []byte) error {
	file, err := os.OpenFile(p.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes, int64(p.block)*blockSize)
	return errors.Join(err, file.Sync(), file.Close())
}
