package emulator

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Emulator forwards packets until the process exits. It needs a process of its own, since its
// workers never yield their threads to the Go scheduler.
type Emulator struct {
	profile   Profile
	devices   []string
	startTime time.Time
	lines     [LineCount]lineQueue
	uplink    lineQueue
	workers   []*worker
}

// Start creates the TUN devices and starts one worker per CPU. devices[0] belongs to the viewers.
// A packet from it goes to the device whose index is the last byte of the destination address.
func Start(profile Profile, devices []string) (*Emulator, error) {
	e := &Emulator{profile: profile, devices: devices, startTime: time.Now()}
	e.uplink.Line = profile.Uplink
	for index := range e.lines {
		e.lines[index].Line = profile.DrawLine(index)
	}
	runtime.GOMAXPROCS(2 * runtime.NumCPU()) // The garbage collector must not take a worker's processor.
	for index := range runtime.NumCPU() {
		w := &worker{emulator: e, random: rand.New(rand.NewPCG(profile.Seed, uint64(LineCount+index)))}
		for _, device := range devices {
			descriptor, err := openQueue(device)
			if err != nil {
				return nil, fmt.Errorf("open TUN device %s: %w", device, err)
			}
			w.queues = append(w.queues, descriptor)
		}
		e.workers = append(e.workers, w)
	}
	for _, w := range e.workers {
		go w.forwardPackets()
	}
	return e, nil
}

// openQueue adds a queue to device, with checksum and TCP segmentation offload as a NIC has them.
func openQueue(device string) (int, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	request, err := unix.NewIfreq(device)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	return descriptor, unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
}

// ReadCounters returns the totals since Start.
func (e *Emulator) ReadCounters() (Counters, error) {
	var total Counters
	for _, w := range e.workers {
		total.ForwardedBursts += w.forwardedBursts.Load()
		total.LateBursts += w.lateBursts.Load()
		total.DownstreamPackets += w.downstreamPackets.Load()
		total.DroppedPackets += w.droppedPackets.Load()
	}
	self, err := procfs.Self()
	if err != nil {
		return total, err
	}
	statistics, err := self.NetDev()
	for _, device := range e.devices {
		total.OverrunBursts += int64(statistics[device].TxDropped)
	}
	return total, err
}
