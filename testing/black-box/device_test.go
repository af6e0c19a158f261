package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

const testBlocks = 64

// testDevice returns a device whose first block is the file system's own.
func testDevice(t *testing.T) *Device {
	image := must(os.Create(filepath.Join(t.TempDir(), "image")))
	t.Cleanup(func() { image.Close() })
	must(0, image.Truncate(testBlocks*deviceBlock))
	return NewDevice(image, [][2]int64{{1, testBlocks - 1}})
}

func fillDevice(d *Device, value byte) error {
	return d.Write(bytes.Repeat([]byte{value}, testBlocks*deviceBlock), 0)
}

// afterCut cuts the power, and returns how many bytes then have each value.
func afterCut(d *Device) map[byte]int {
	contents, counts := make([]byte, testBlocks*deviceBlock), map[byte]int{}
	must(0, d.Obey("cut"))
	must(0, d.Obey("plug"))
	must(0, d.Read(contents, 0))
	for _, value := range contents {
		counts[value]++
	}
	return counts
}

func TestAPowerCutLosesOnlyWhatNoFlushHasCovered(t *testing.T) {
	d := testDevice(t)
	must(0, fillDevice(d, 1))
	must(0, d.Flush())
	if counts := afterCut(d); len(counts) != 1 || counts[1] == 0 {
		t.Fatalf("flushed writes became %v", counts)
	}
	// The chance that twenty cuts lose nothing is negligible.
	must(0, d.Obey("flush-errors 1"))
	for range 20 {
		must(0, fillDevice(d, 2))
		if d.Flush() == nil {
			t.Fatal("the flush did not fail")
		}
		if counts := afterCut(d); counts[0] > 0 {
			t.Fatalf("a cut went back past a flush, to %v", counts)
		} else if counts[1] > 0 {
			return
		}
	}
	t.Fatal("no cut lost a write whose flush had failed")
}

func TestErrorsSpareTheFileSystemsOwnBlocksAndEndWhenHealed(t *testing.T) {
	d, block := testDevice(t), make([]byte, deviceBlock)
	for setting, use := range map[string]func([]byte, int64) error{"read-errors": d.Read, "write-errors": d.Write} {
		must(0, d.Obey(setting+" 1"))
		if use(block, 0) != nil || use(block, deviceBlock) == nil {
			t.Errorf("%s struck the wrong block", setting)
		}
		if must(0, d.Obey("heal")); use(block, deviceBlock) != nil {
			t.Errorf("%s outlasted the fault", setting)
		}
	}
}
