package restore

import (
	"bufio"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
)

func TestARunRaisesNoFenceAgainThatWasLifted(t *testing.T) {
	replies := map[string]string{"HELLO": "-ERR unknown command", "INFO": "+", "HS.DO": "*2\r\n+token\r\n*1\r\n*0", "HS.FENCE": "*2\r\n+off\r\n:2"}
	j := &job{near: dialMock(t, func(conn net.Conn) {
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			if reply, found := replies[strings.ToUpper(lines.Text())]; found {
				_, _ = io.WriteString(conn, reply+"\r\n")
			}
		}
	})}
	for _, want := range []error{nil, errRevoked} {
		if _, err := j.raiseFence(t.Context(), 1); !errors.Is(err, want) {
			t.Errorf("it gives %v, want %v", err, want)
		}
	}
}
