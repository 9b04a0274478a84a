package dev

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// signalTimeout is how long the kernel gets to act on a signal that cannot be
// caught. A process in the middle of disk I/O finishes that first.
const signalTimeout = time.Minute

// minThreads lets a node answer its peers while it saves or collects.
const minThreads = 3

// A process is one life of a node. Nodes are named by their index in the
// manifest.
type process struct {
	*os.Process
	doomed    bool   // we asked it to end
	endStalls func() // set while it is being stalled
}

func (c *Cluster) allNodes() []int {
	nodes := make([]int, len(c.processes))
	for i := range nodes {
		nodes[i] = i
	}
	return nodes
}

// launch starts those of the nodes that have no process.
func (c *Cluster) launch(nodes []int) error {
	for _, i := range nodes {
		n := c.Manifest().Nodes[i]
		if n.State != Stopped {
			if !isBeingKilled(n.PID) {
				continue
			}
			if err := c.await([]int{i}, Stopped, signalTimeout); err != nil {
				return err
			}
		}
		started := make(chan error)
		go c.supervise(i, n, started)
		if err := <-started; err != nil {
			return fmt.Errorf("start %s: %w", n.Name, err)
		}
	}
	return nil
}

// supervise runs a node, and follows its state whoever signals it.
func (c *Cluster) supervise(i int, n ManifestNode, started chan<- error) {
	// The kernel kills the node when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	child, err := c.spawn(n)
	if err != nil {
		started <- err
		return
	}
	p := &process{Process: child}
	c.update(func() {
		c.processes[i] = p
		c.manifest.Nodes[i].PID, c.manifest.Nodes[i].State = p.Pid, Running
	})
	started <- nil

	for state := Running; state != Stopped; {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(p.Pid, &status, syscall.WUNTRACED|syscall.WCONTINUED, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
			continue
		case err == nil && (status.Stopped() || status.Continued()) && c.stalls(p):
			continue
		case err == nil && status.Stopped():
			state = Paused
		case err == nil && status.Continued():
			state = Running
		default:
			state = Stopped
		}
		c.update(func() {
			c.manifest.Nodes[i].State = state
			if state == Stopped {
				c.processes[i] = nil
				_ = p.Release()
				if !p.doomed {
					c.logf("%s %s; its log is %s", n.Name, describeExit(status), n.Log)
				}
			}
		})
	}
}

func (c *Cluster) spawn(n ManifestNode) (*os.Process, error) {
	if err := os.MkdirAll(n.Dir, 0o755); err != nil {
		return nil, err
	}
	m := c.Manifest()
	disk := SlowDisk{Emulated: m.EmulatedDisks, Sync: config.Milliseconds(m.SyncMillis), Stall: config.Milliseconds(m.StallMillis)}
	return c.execute(n, len(m.Nodes), append([]string{"node"}, disk.flags()...)...)
}

// execute starts a node's or a gateway's process, as one of so many that share the machine.
func (c *Cluster) execute(n ManifestNode, sharers int, words ...string) (*os.Process, error) {
	if err := os.MkdirAll(filepath.Dir(n.Log), 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command := exec.Command(c.binary, append(words, "--config", n.Config)...)
	command.Stdout, command.Stderr = log, log
	// Nodes that each took the whole machine for theirs would burn it in idle
	// threads, and hold each other up with their garbage collectors.
	threads := max(minThreads, runtime.NumCPU()/sharers)
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(threads)}, os.Environ()...)
	command.Env = append(command.Env, "XDG_CACHE_HOME="+filepath.Dir(n.Config)) // so that a node leaves nothing outside the cluster's folder
	command.ExtraFiles = []*os.File{c.lock}
	command.SysProcAttr = childAttributes()
	err = command.Start()
	return command.Process, err
}

func describeExit(status syscall.WaitStatus) string {
	if status.Signaled() {
		return fmt.Sprintf("ended on signal %d (%v)", status.Signal(), status.Signal())
	}
	return fmt.Sprintf("exited with status %d", status.ExitStatus())
}

// update changes the manifest, and tells those who read it or wait on it.
func (c *Cluster) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	if c.published {
		if err := c.manifest.publish(c.dir); err != nil {
			c.logf("cannot update %s: %v", ManifestName, err)
		}
	}
	c.changed.Broadcast()
}

// signal signals the nodes that have a process, as nearly at once as it can.
func (c *Cluster) signal(nodes []int, signal syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range nodes {
		if p := c.processes[i]; p != nil {
			p.doomed = p.doomed || signal == syscall.SIGKILL || signal == syscall.SIGTERM
			_ = p.Signal(signal) // fails only if it has just ended
		}
	}
}

// await waits until each node is in the state, or has stopped.
func (c *Cluster) await(nodes []int, state State, timeout time.Duration) error {
	expired := false
	defer time.AfterFunc(timeout, func() { c.update(func() { expired = true }) }).Stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range nodes {
		for n := &c.manifest.Nodes[i]; n.State != state && n.State != Stopped; c.changed.Wait() {
			if expired {
				return fmt.Errorf("%s is still %s after %v", n.Name, n.State, timeout)
			}
		}
	}
	return nil
}

func (c *Cluster) drive(nodes []int, signal syscall.Signal, state State) error {
	c.endStalls(nodes)
	c.signal(nodes, signal)
	return c.await(nodes, state, signalTimeout)
}

func (c *Cluster) kill(nodes []int) error   { return c.drive(nodes, syscall.SIGKILL, Stopped) }
func (c *Cluster) pause(nodes []int) error  { return c.drive(nodes, syscall.SIGSTOP, Paused) }
func (c *Cluster) resume(nodes []int) error { return c.drive(nodes, syscall.SIGCONT, Running) }

// powerOff ends what a machine's memory holds for a node: its process and its
// marks. The host's page cache stays, and with it any writes that were not synced.
func (c *Cluster) powerOff(nodes []int) error {
	err := c.kill(nodes)
	for _, i := range nodes {
		err = errors.Join(err, marks.Forget(c.Manifest().Nodes[i].Dir))
	}
	return err
}

func (c *Cluster) reboot(nodes []int) error {
	if err := c.powerOff(nodes); err != nil {
		return err
	}
	return c.launch(nodes)
}

func (c *Cluster) wipe(nodes []int) error {
	if err := c.kill(nodes); err != nil {
		return err
	}
	m := c.Manifest()
	for _, i := range nodes {
		if err := errors.Join(os.RemoveAll(m.Nodes[i].Dir), os.MkdirAll(m.Nodes[i].Dir, 0o755)); err != nil {
			return err
		}
	}
	return nil
}
