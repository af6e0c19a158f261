// The device command, which serves an ext4 image as a disk that has a volatile cache, and that fails or slows on demand.
//
// A loop device is attached to the image that it serves, so the faults are below the real file system and page cache. They
// therefore reach direct I/O and io_uring too, and a failed writeback loses its pages as it does on a real disk.

package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const deviceBlock, deviceSector = 4096, 512

// A Device is a disk whose contents are in a file.
type Device struct {
	image *os.File
	data  [][2]int64 // the ranges of blocks that a new file system leaves for files, with both ends included

	mutex    sync.Mutex
	flushed  map[int64][]byte   // for each block that has been written since the last flush, what it held then
	settings map[string]float64 // see Obey
	counts   map[string]int     // of the faults that were injected
	isOff    bool
}

func NewDevice(image *os.File, data [][2]int64) *Device {
	return &Device{image: image, data: data, flushed: map[int64][]byte{}, settings: map[string]float64{}, counts: map[string]int{}}
}

// Obey runs one command. `cut` cuts the power, `plug` restores it, and `heal` clears every setting. The settings are
// `read-errors`, `write-errors` and `flush-errors`, each with a probability, `flush-ms`, and `mib-per-second`.
func (d *Device) Obey(line string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var word string
	var value float64
	fmt.Sscan(line, &word, &value)
	switch word {
	case "cut":
		d.isOff = true
		return d.loseCache()
	case "plug":
		d.isOff = false
	case "heal":
		clear(d.settings)
	case "read-errors", "write-errors", "flush-errors", "flush-ms", "mib-per-second":
		d.settings[word] = value
	default:
		return fmt.Errorf("no such command: %q", line)
	}
	return nil
}

// loseCache undoes a random part of the unflushed writes. It tears only files' blocks, since ext4 cannot mount a torn superblock.
func (d *Device) loseCache() error {
	share := []float64{0.1, 0.5, 1}[rand.IntN(3)]
	for block, old := range d.flushed {
		piece := deviceBlock
		if d.isData(block*deviceBlock) && oneIn(2) {
			piece = deviceSector
		}
		for at := 0; at < deviceBlock; at += piece {
			if rand.Float64() < share {
				d.counts["sectors lost in power cuts"] += piece / deviceSector
				if _, err := d.image.WriteAt(old[at:at+piece], block*deviceBlock+int64(at)); err != nil {
					return err
				}
			}
		}
	}
	clear(d.flushed)
	return nil
}

func (d *Device) isData(offset int64) bool {
	return slices.ContainsFunc(d.data, func(it [2]int64) bool { return it[0] <= offset/deviceBlock && offset/deviceBlock <= it[1] })
}

func (d *Device) fails(setting string) bool {
	if rand.Float64() >= d.settings[setting] {
		return false
	}
	d.counts[setting]++
	return true
}

// begin takes the device for as long as moving some bytes takes. The caller must unlock it.
func (d *Device) begin(bytes int) {
	d.mutex.Lock()
	if speed := d.settings["mib-per-second"]; speed > 0 {
		time.Sleep(time.Duration(float64(bytes) / (speed * (1 << 20)) * float64(time.Second)))
	}
}

// Read fails only in files' blocks, as does Write. One failure in its journal would make ext4 read-only, and hide the rest.
func (d *Device) Read(bytes []byte, offset int64) error {
	d.begin(len(bytes))
	defer d.mutex.Unlock()
	if d.isOff || d.isData(offset) && d.fails("read-errors") {
		return syscall.EIO
	}
	_, err := d.image.ReadAt(bytes, offset)
	return err
}

// Write keeps the first few sectors of a write that fails.
func (d *Device) Write(bytes []byte, offset int64) (failure error) {
	d.begin(len(bytes))
	defer d.mutex.Unlock()
	if d.isOff {
		return syscall.EIO
	}
	for block := offset / deviceBlock; block*deviceBlock < offset+int64(len(bytes)); block++ {
		if d.flushed[block] == nil {
			d.flushed[block] = make([]byte, deviceBlock)
			if _, err := d.image.ReadAt(d.flushed[block], block*deviceBlock); err != nil {
				return err
			}
		}
	}
	if d.isData(offset) && d.fails("write-errors") {
		bytes, failure = bytes[:rand.IntN(len(bytes)/deviceSector)*deviceSector], syscall.EIO
	}
	if _, err := d.image.WriteAt(bytes, offset); err != nil {
		return err
	}
	return failure
}

// Flush makes all writes so far outlast a power cut. If it fails, they stay in the cache.
func (d *Device) Flush() error {
	d.begin(0)
	defer d.mutex.Unlock()
	if delay := d.settings["flush-ms"]; delay > 0 {
		d.counts["slow flushes"]++
		time.Sleep(time.Duration(delay * float64(time.Millisecond)))
	}
	if d.isOff || d.fails("flush-errors") {
		return syscall.EIO
	}
	clear(d.flushed)
	return nil
}

// A deviceFile is a file whose reads and writes go straight to its methods.
type deviceFile struct {
	fs.Inode
	device *Device
	size   uint64
}

func (f *deviceFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *deviceFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, f.size
	return 0
}

type imageFile struct{ deviceFile }

func (f *imageFile) Read(_ context.Context, _ fs.FileHandle, bytes []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData(bytes), fs.ToErrno(f.device.Read(bytes, offset))
}

func (f *imageFile) Write(_ context.Context, _ fs.FileHandle, bytes []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(bytes)), fs.ToErrno(f.device.Write(bytes, offset))
}

func (f *imageFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return fs.ToErrno(f.device.Flush())
}

type controlFile struct{ deviceFile }

func (f *controlFile) Write(_ context.Context, _ fs.FileHandle, line []byte, _ int64) (uint32, syscall.Errno) {
	if f.device.Obey(string(line)) != nil {
		return 0, syscall.EINVAL
	}
	return uint32(len(line)), 0
}

// freeBlocks returns the ranges of blocks that an ext4 image has not used.
func freeBlocks(path string) (ranges [][2]int64, err error) {
	listing, err := exec.Command("dumpe2fs", path).Output()
	for _, line := range regexp.MustCompile(`(?m)^  Free blocks: .*`).FindAll(listing, -1) {
		for _, ends := range regexp.MustCompile(`(\d+)-(\d+)`).FindAllStringSubmatch(string(line), -1) {
			ranges = append(ranges, [2]int64{must(strconv.ParseInt(ends[1], 10, 64)), must(strconv.ParseInt(ends[2], 10, 64))})
		}
	}
	return ranges, err
}

func deviceCommand(flags *flag.FlagSet) func() error {
	path := flags.String("image", "", "a new ext4 image with blocks of 4 KiB")
	at := flags.String("mount", "", "an empty directory, in which to serve the disk as `image`, and to take commands in `control`")
	return func() error {
		data, err := freeBlocks(*path)
		if err != nil {
			return err
		}
		image, err := os.OpenFile(*path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		device, root := NewDevice(image, data), new(fs.Inode)
		options := &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20}}
		options.OnAdd = func(ctx context.Context) {
			disk := &imageFile{deviceFile{device: device, size: uint64(must(image.Stat()).Size())}}
			root.AddChild("image", root.NewPersistentInode(ctx, disk, fs.StableAttr{}), false)
			root.AddChild("control", root.NewPersistentInode(ctx, &controlFile{deviceFile{device: device}}, fs.StableAttr{}), false)
		}
		if _, err := fs.Mount(*at, root, options); err != nil {
			return err
		}
		ending, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		<-ending.Done()
		device.mutex.Lock()
		fmt.Println(*at, "injected", device.counts)
		return nil
	}
}
