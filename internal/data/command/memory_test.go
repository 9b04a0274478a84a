package command

import (
	"fmt"
	"strings"
	"testing"
)

func TestMemoryUsageGoesByWhatIsStored(t *testing.T) {
	h, value := newHome(t), strings.Repeat("x", 200)
	h.check("memory usage {p}none", "$-1")
	h.check("memory usage {p}none samples -1", "-ERR syntax error")
	for i, add := range []string{"append %s %d", "hset %s %d ", "rpush %s %d", "sadd %s %d", "zadd %s 1 %d", "xadd %s * %d "} {
		key := fmt.Sprint("{p}", i)
		for members := 1; members <= 1000; members++ {
			if h.write(program(Single, fmt.Sprintf(add, key, members)+value)); members != 1 && members != 1000 {
				continue
			}
			for _, option := range []string{"", " samples 0"} {
				got := h.parse(h.write(program(Single, "memory usage "+key+option))).Int
				if data := int64(members * len(value)); got < data || got > data*5/2 {
					t.Errorf("%d bytes from %q are given as %d%s", data, add, got, option)
				}
			}
		}
	}
}
