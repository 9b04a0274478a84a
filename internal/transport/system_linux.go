package transport

import (
	"encoding/binary"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The socket options set here are optimisations. A kernel that refuses one
// still carries the traffic, so their errors are ignored.

// giveUpAfter fails a connection whose data stays unacknowledged. Otherwise
// TCP's backoff would keep it silent long after a broken network has healed.
func giveUpAfter(fd int, d time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d.Milliseconds()))
}

// makeRoom lets a few megabytes arrive while the loop is busy. The kernel's own tuning follows
// the round trip, which in a region is far shorter than a pass. Raising the low-water mark for
// a moment grows the buffer, and unlike asking for a size needs no privilege and ends no tuning.
func makeRoom(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, passBytes)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

// tolerateLoss picks the congestion control. Only BBR keeps its speed on a link
// that loses packets, but every ten seconds it all but stops for 200 ms, to
// measure the round trip.
func tolerateLoss(fd int, tolerate bool) {
	use := func(name string) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) }
	if tolerate {
		_ = use("bbr")
	} else if use("cubic") != nil {
		_ = use("reno") // which is always allowed
	}
}

// sizeForDistance lets a connection fill a long link.
func sizeForDistance(fd int) {
	// A backlog belongs in our queue, which is bounded in time.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 256<<10)
	// Asking for a size turns the kernel's own tuning off, which reaches 4 MiB,
	// so it pays only where the limit on asking was raised.
	if limit := sendBufferLimit(); limit >= 4<<20 {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, min(limit, 16<<20))
	}
}

// joinDatagrams lets one read return a run of datagrams from one sender, end to end.
func joinDatagrams(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1) }

// segmentBytes returns how much of the stream a full packet holds.
func segmentBytes(fd int) int {
	bytes, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	return max(bytes, 0)
}

var sendBufferLimit = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	limit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return limit
})

// What a loop calls all the time cannot block, and does not tell the scheduler: see poll.

func countPackets(fd int) packetCounts {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // which leaves zeros if it fails
	return packetCounts{info.Data_segs_out, info.Total_retrans, (time.Duration(info.Rtt) - time.Duration(info.Min_rtt)) * time.Microsecond}
}

func unsentBytes(fd int) int {
	bytes, _ := unix.IoctlGetUint32(fd, unix.SIOCOUTQNSD)
	return int(bytes)
}

// sendSegmented has the kernel cut a batch into datagrams of one size, in one
// system call. It reports false if the kernel or the device cannot.
func sendSegmented(fd int, batch []byte, size int, to netip.AddrPort) bool {
	var control struct {
		unix.Cmsghdr
		size uint16
	}
	control.Level, control.Type, control.size = unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(size)
	control.SetLen(unix.CmsgLen(2))
	piece := unix.Iovec{Base: &batch[0]}
	piece.SetLen(len(batch))
	message := unix.Msghdr{Iov: &piece, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))

	var port uint16
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&port))[:], to.Port())
	if ip := to.Addr(); ip.Is4() {
		address := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: ip.As4()}
		message.Name, message.Namelen = (*byte)(unsafe.Pointer(&address)), unix.SizeofSockaddrInet4
	} else {
		address := unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: ip.As16()}
		message.Name, message.Namelen = (*byte)(unsafe.Pointer(&address)), unix.SizeofSockaddrInet6
	}
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	return errno != unix.EIO && errno != unix.EINVAL
}
