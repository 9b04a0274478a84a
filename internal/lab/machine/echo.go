package machine

import (
	"net"
	"sync"
	"time"
)

// Echo sends back what other machines' probes send. Its result stops taking new ones, and waits
// for those that began later to end.
func Echo(listener net.Listener) (finish func()) { return serve(listener, echo) }

func serve(listener net.Listener, handle func(net.Conn)) (finish func()) {
	var serving sync.WaitGroup
	serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serving.Go(func() { handle(conn) })
		}
	})
	return func() {
		_ = listener.Close()
		serving.Wait()
	}
}

// silence is how long either side waits for the other. A shorter stall is something to measure.
const silence = 10 * time.Second

// echo ends at any failure, which is the prober's to report.
func echo(conn net.Conn) {
	defer conn.Close() //nolint:errcheck // nothing is lost
	for buffer := make([]byte, 4<<10); conn.SetDeadline(time.Now().Add(silence)) == nil; {
		n, err := conn.Read(buffer)
		if _, unsent := conn.Write(buffer[:n]); err != nil || unsent != nil {
			return
		}
	}
}
