package handshake

import (
	"net"
	"testing"
)

func TestTheEndsOfRecordsAreFollowed(t *testing.T) {
	const record = "\x17\x03\x03\x00\x04body"
	for _, packetBytes := range []int{1, 3, len(record), 2*len(record) + 3} {
		client, socket := net.Pipe()
		go func() {
			_, _ = client.Write([]byte(record + record + record + record))
			_ = client.Close()
		}()
		r := &records{Conn: socket}
		for total := 0; total < 4*len(record); {
			n, err := r.Read(make([]byte, packetBytes))
			if err != nil {
				t.Fatal(err)
			}
			if total += n; r.midway() != (total%len(record) > 0) {
				t.Errorf("after %d bytes in packets of %d, midway is %v", total, packetBytes, r.midway())
			}
		}
	}
}
