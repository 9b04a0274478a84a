package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func start(t testing.TB) *Loop { return run(t, must(New())) }

func run(t testing.TB, l *Loop) *Loop {
	go l.Run(nil)
	t.Cleanup(func() {
		l.Stop()
		<-l.Done()
	})
	return l
}

func await[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(30 * time.Second):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

// onLoop runs f on a loop, and so waits for the start of a pass.
func onLoop(t testing.TB, l *Loop, f func()) {
	done := make(chan struct{})
	l.Post(func() {
		f()
		close(done)
	})
	await(t, done)
}

func connect(t testing.TB) (net.Conn, *Socket) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	client, s := must(net.Dial("tcp", listener.Addr().String())), NewSocket(must(listener.Accept()))
	_ = client.SetDeadline(time.Now().Add(30 * time.Second))
	t.Cleanup(func() { _, _ = client.Close(), s.Close() })
	return client, s
}

func TestAPassHasItsOrder(t *testing.T) {
	l := must(New())
	var got []string
	note := func(s string) func() { return func() { got = append(got, s) } }
	l.Defer(note("deferred"))
	l.Post(note("posted"))
	l.NewTimer(note("second timer")).Set(2)
	l.NewTimer(note("first timer")).Set(1)
	stopped := l.NewTimer(note("stopped timer"))
	stopped.Set(1)
	stopped.Stop()
	l.Stop()
	l.Run(note("turn"))
	if want := []string{"first timer", "second timer", "posted", "turn", "deferred"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if l.Post(note("late")) {
		t.Error("a stopped loop took a task")
	}
}

func TestNoWakeUpIsLost(t *testing.T) {
	expectEveryWakeUp(t, start(t))
	expectEveryWakeUp(t, run(t, must(NewDedicated())))
}

// Each byte is answered at once, so the task and the next byte mostly come while the loop is deaf to the socket.
func TestWhatArrivesWhileALoopCoalescesIsServed(t *testing.T) {
	l, served := run(t, must(NewDedicated())), make(chan struct{}, 1)
	l.Coalesce(time.Millisecond)
	client, s := connect(t)
	s.Patient = true
	onLoop(t, l, func() {
		err := s.Attach(l, func() {
			for n := 1; n > 0; {
				if n, _ = s.Read(make([]byte, 1)); n > 0 {
					served <- struct{}{}
				}
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
	for range 200 {
		must(client.Write([]byte{0}))
		await(t, served)
		onLoop(t, l, func() {})
	}
}

func TestALoopPutsOffOnlyItsPatientSockets(t *testing.T) {
	if forgetsReadable {
		t.Skip("this poller puts off none")
	}
	l, served := run(t, must(NewDedicated())), make(chan bool, 8)
	clients := map[bool]net.Conn{}
	for _, patient := range []bool{false, true} {
		client, s := connect(t)
		clients[patient], s.Patient = client, patient
		must(0, s.Attach(l, func() {
			if n, _ := s.Read(make([]byte, 8)); n > 0 {
				served <- patient
			}
		}))
	}
	for _, wanted := range []bool{true, false, false} {
		must(clients[true].Write([]byte{0}))
		if !wanted {
			must(clients[false].Write([]byte{0}))
		}
		if patient := await(t, served); patient != wanted {
			t.Fatalf("a socket was served whose patience is %v", patient)
		}
		onLoop(t, l, func() { l.Coalesce(time.Hour); l.deafUntil = Now() + time.Hour })
	}
	l.Coalesce(0)
	if l.Wake(); !await(t, served) {
		t.Error("the patient socket was never served")
	}
}

// The loop's timer keeps it busy, and its sleeps short.
func TestADedicatedLoopBringsAProcessorAndHoldsUpNoCollection(t *testing.T) {
	before, l := runtime.GOMAXPROCS(0), must(NewDedicated())
	var timer *Timer
	timer = l.NewTimer(func() {
		time.Sleep(time.Millisecond)
		timer.Set(Now() + time.Millisecond)
	})
	timer.Set(0)
	onLoop(t, run(t, l), func() {})
	for range 20 {
		runtime.GC()
	}
	during := runtime.GOMAXPROCS(0)
	if Processors() != before {
		t.Errorf("%d processors count, of %d", Processors(), before)
	}
	l.Stop()
	if await(t, l.Done()); during != before+1 || runtime.GOMAXPROCS(0) != before {
		t.Errorf("there were %d processors, then %d, and then %d", before, during, runtime.GOMAXPROCS(0))
	}
}

// The socket echoes more than its buffers hold, and changes loops at each step.
func TestASocketThatChangesLoopsMissesNoInputAndNoRoom(t *testing.T) {
	loops := []*Loop{start(t), run(t, must(NewDedicated()))}
	client, s := connect(t)
	var mu sync.Mutex
	buffer := make([]byte, 16<<10)
	if err := s.Attach(loops[0], func() {
		mu.Lock()
		defer mu.Unlock()
		for n, err := s.Read(buffer); err == nil; n, err = s.Read(buffer) {
			s.Send(buffer[:n])
			s.Follow(loops[rand.N(2)])
		}
	}); err != nil {
		t.Fatal(err)
	}
	for _, size := range append(slices.Repeat([]int{1}, 500), 16<<20) {
		sent, got := make([]byte, size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		must(client.Write(sent))
		if must(io.ReadFull(client, got)); !bytes.Equal(got, sent) {
			t.Fatal("the echo differs")
		}
	}
}

func expectEveryWakeUp(t *testing.T, l *Loop) {
	count := 0
	var posters sync.WaitGroup
	for range 4 {
		posters.Go(func() {
			for range 2000 {
				onLoop(t, l, func() { count++ })
			}
		})
	}
	if posters.Wait(); count != 8000 {
		t.Errorf("%d tasks ran", count)
	}
}

func TestTimersAreNeverEarly(t *testing.T) {
	l, lateness := start(t), make(chan time.Duration, 1)
	var at time.Duration
	timer := l.NewTimer(func() { lateness <- Now() - at })
	for i := range time.Duration(100) {
		l.Post(func() {
			timer.Set(Now() + time.Hour)
			at = Now() + i*5*time.Microsecond
			timer.Set(at)
		})
		if late := await(t, lateness); late < 0 {
			t.Fatalf("fired %v early", -late)
		}
	}
}

func TestAMutedSocketIsAnnouncedOnlyOnceItIsNot(t *testing.T) {
	l, heard := start(t), make(chan byte, 2)
	client, s := connect(t)
	read := func() {
		b := make([]byte, 16)
		if n, _ := s.Read(b); n > 0 {
			heard <- b[0]
		}
	}
	_ = s.Attach(l, read)
	onLoop(t, l, func() {})
	onLoop(t, l, func() {}) // by when its first events have passed
	onLoop(t, l, func() { s.Mute(true) })
	onLoop(t, l, func() {})
	must(client.Write([]byte{1}))
	onLoop(t, l, func() {})
	if onLoop(t, l, func() {}); len(heard) > 0 {
		t.Error("the handler was called")
	}
	for len(heard) == 0 {
		onLoop(t, l, read)
	}
	<-heard
	must(client.Write([]byte{2}))
	onLoop(t, l, func() { s.Mute(false) })
	await(t, heard)
}

// The client writes everything before it reads, and hangs up with its last bytes. The
// echo is read in small pieces.
func TestEcho(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for _, secure := range []bool{false, true} {
		l, sent := start(t), make([]byte, 16<<20+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		raw, s := connect(t)
		client, stream := raw, net.Conn(s)
		if secure {
			client, stream = tls.Client(raw, &tls.Config{InsecureSkipVerify: true}), tls.Server(s, certified.TLS)
		}
		echoed := make(chan []byte, 1)
		go func() {
			must(client.Write(sent))
			_ = raw.(*net.TCPConn).CloseWrite()
			all, _ := io.ReadAll(client)
			echoed <- all
		}()
		if secure {
			must(0, stream.(*tls.Conn).Handshake())
		}
		buffer, ended := make([]byte, 5000), false
		must(0, s.Attach(l, func() {
			n, err := stream.Read(buffer)
			_, _ = stream.Write(buffer[:n])
			ended = ended || errors.Is(err, io.EOF)
			if s.Flush() == 0 && ended {
				_ = s.Close()
			} else if n > 0 {
				s.Again()
			}
		}))
		if got := await(t, echoed); !bytes.Equal(got, sent) {
			t.Errorf("TLS %v: %d of %d bytes came back, or not as they were", secure, len(got), len(sent))
		}
	}
}

func TestTheHandlerHearsOfAClosingOnAnotherGoroutine(t *testing.T) {
	l, errs := start(t), make(chan error, 16)
	_, s := connect(t)
	_ = s.Attach(l, func() {
		if _, err := s.Read(make([]byte, 1)); !errors.Is(err, ErrWouldBlock) {
			errs <- err
		}
	})
	onLoop(t, l, func() {})
	_ = s.Close()
	if err := await(t, errs); !errors.Is(err, net.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func TestAnotherGoroutineMayReadAndWrite(t *testing.T) {
	l, ready := start(t), make(chan struct{}, 1)
	client, s := connect(t)
	_ = s.Attach(l, func() {
		select {
		case ready <- struct{}{}:
		default:
		}
	})
	go func() { _, _ = io.Copy(client, client) }()
	buffer := make([]byte, 16)
	for i := range byte(255) {
		s.Send([]byte{i})
		n, err := s.Read(buffer)
		for ; errors.Is(err, ErrWouldBlock); n, err = s.Read(buffer) {
			await(t, ready)
		}
		if n != 1 || buffer[0] != i {
			t.Fatalf("got %v and %v for %d", buffer[:n], err, i)
		}
	}
}
