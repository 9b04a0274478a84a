package pin

import (
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

type linux struct{ mainThread int }

// mainThreadsSystem returns nil on any other thread.
func mainThreadsSystem() system {
	if currentThread() != os.Getpid() {
		return nil
	}
	return linux{os.Getpid()}
}

func currentThread() int { return unix.Gettid() }

func (l linux) allowed() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(l.mainThread, &set) // or else there are none
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func (l linux) threads() (threads []int) {
	entries, _ := os.ReadDir("/proc/self/task") // as many as it could read
	for _, entry := range entries {
		if thread, err := strconv.Atoi(entry.Name()); err == nil && thread != l.mainThread {
			threads = append(threads, thread)
		}
	}
	return threads
}

func (l linux) confine(thread int, cores []int) {
	var has, set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// The number of a thread that has ended may be another process's by now.
	if unix.SchedGetaffinity(thread, &has) == nil && has != set && unix.Tgkill(l.mainThread, thread, 0) == nil {
		_ = unix.SchedSetaffinity(thread, &set)
	}
}

// claim binds an abstract socket, whose name goes with its process. Nothing is ever read from it.
func (linux) claim(core int) (io.Closer, bool) {
	twins, err := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", core))
	if err != nil {
		twins = []byte(strconv.Itoa(core))
	}
	socket, err := net.ListenPacket("unixgram", "@homestead/core/"+strings.TrimSpace(string(twins)))
	return socket, err == nil
}
