package blockdev

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// This is as much of the kernel's FUSE protocol as it takes to serve a folder with one file, under any name.

const (
	opLookup      = 1
	opForget      = 2
	opGetattr     = 3
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opRelease     = 18
	opFsync       = 20
	opFlush       = 25
	opInit        = 26
	opInterrupt   = 36
	opBatchForget = 42

	rootNode, fileNode = 1, 2

	headerBytes   = 40 // of a request, and again of a write's own fields
	maxWriteBytes = 1 << 20
)

var order = binary.NativeEndian

func pack(fields ...any) (packed []byte) {
	for _, field := range fields {
		packed, _ = binary.Append(packed, order, field) // all have fixed sizes
	}
	return packed
}

func attributes(node uint64) []byte {
	mode := uint32(unix.S_IFREG | 0o600)
	if node == rootNode {
		mode = unix.S_IFDIR | 0o700
	}
	return pack([6]uint64{node, diskBytes}, [10]uint32{3: mode, 4: 1, 8: blockBytes})
}

// serveFUSE answers until the folder is unmounted.
func (m *medium) serveFUSE(fd int) {
	request := make([]byte, maxWriteBytes+blockBytes)
	for {
		n, err := unix.Read(fd, request)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		} else if err != nil {
			return
		}
		op, id, node := order.Uint32(request[4:]), order.Uint64(request[8:]), order.Uint64(request[16:])
		if op == opForget || op == opBatchForget || op == opInterrupt {
			continue // which take no answer
		}
		answer, errno := m.answer(op, node, request[headerBytes:n])
		if errno != 0 {
			answer = nil
		}
		_, _ = unix.Writev(fd, [][]byte{pack(uint32(16+len(answer)), -int32(errno), id), answer}) // unless it was interrupted
	}
}

func (m *medium) answer(op uint32, node uint64, body []byte) ([]byte, unix.Errno) {
	const hour, bigWrites, maxPages, directIO = 3600, 1 << 5, 1 << 22, 1
	switch op {
	case opInit:
		return pack([4]uint32{7, 31, 0, bigWrites | maxPages}, [2]uint16{16, 12}, [2]uint32{maxWriteBytes, 1}, [18]uint16{maxWriteBytes / blockBytes}), 0
	case opLookup:
		return pack([5]uint64{fileNode, 0, hour, hour}, attributes(fileNode)), 0
	case opGetattr:
		return pack([2]uint64{hour}, attributes(node)), 0
	case opOpen:
		return pack(uint64(0), [2]uint32{directIO}), 0
	case opRead:
		data := make([]byte, order.Uint32(body[16:]))
		return data, m.read(data, int64(order.Uint64(body[8:])))
	case opWrite:
		data := body[headerBytes:]
		return pack([2]uint32{uint32(len(data))}), m.write(data, int64(order.Uint64(body[8:])))
	case opFsync:
		return nil, m.flush()
	case opFlush, opRelease:
		return nil, 0
	}
	return nil, unix.ENOSYS
}
