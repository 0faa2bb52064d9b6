package longlink

import (
	"time"

	"golang.org/x/sys/unix"
)

// tunnel is the descriptor of a TUN device without offloads, so that each packet is lost by itself.
type tunnel int

func openTunnel(name string) (tunnel, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return tunnel(descriptor), unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

// readPacket returns a negative size if no packet waits.
func (t tunnel) readPacket(buffer []byte) int {
	size, _ := unix.Read(int(t), buffer)
	return size
}

func (t tunnel) writePacket(packet []byte) { _, _ = unix.Write(int(t), packet) }

// sleepThread has a finer resolution than time.Sleep.
func sleepThread(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil)
}
