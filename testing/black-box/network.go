// Network faults for kernels without netem. Packets that are routed into a TUN device come out again late, out of
// order, twice or never (the blur command), or as over links between sites (distance.go).

package main

import (
	"flag"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

func blurCommand(flags *flag.FlagSet) func() error {
	device := flags.String("device", "", "the TUN device")
	delay := flags.Duration("delay", 10*time.Millisecond, "the least delay; each packet gets up to twice as much again")
	loss := flags.Float64("loss", 0.03, "the share of packets that are lost; as many are repeated")
	return func() error {
		return takePackets(*device, func(_ []byte, release func()) {
			copies := 1
			if draw := rand.Float64(); draw < *loss {
				copies = 0
			} else if draw > 1-*loss {
				copies = 2
			}
			for range copies {
				time.AfterFunc(*delay+rand.N(2**delay+1), release)
			}
		})
	}
}

// takePackets calls take for each packet that enters the device, with a function that forwards that packet.
func takePackets(device string, take func(packet []byte, release func())) error {
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(tun, unix.TUNSETIFF, request); err != nil {
		return err
	}
	for buffer := make([]byte, 1<<16); ; {
		length, err := unix.Read(tun, buffer)
		if err != nil {
			return err
		}
		packet := slices.Clone(buffer[:length])
		take(packet, func() { unix.Write(tun, packet) })
	}
}
