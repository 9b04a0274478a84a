package handshake

import (
	"crypto/tls"
	"reflect"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Memory is what reading and writing a record touches: the connection, the socket under it, its buffer, and two values for
// each direction's cipher. Each is found through the one before, so among thousands of connections they miss the
// processor's cache one after another, unless they are loaded ahead.
type Memory [7]prefetch.Span

// MemoryOf finds that of a connection from Shake. Package tls hides most of it, and what this cannot find is left out.
func MemoryOf(c *tls.Conn) (m Memory) {
	m[0], m[1] = prefetch.SpanOf(c), prefetch.SpanOf(c.NetConn().(*greeter))
	conn := reflect.ValueOf(c)
	if buffer := field(conn, "rawInput", "buf"); buffer.Kind() == reflect.Slice {
		m[2] = prefetch.SpanAt(buffer.Pointer(), 2*prefetch.LineBytes)
	}
	for i, way := range []string{"in", "out"} {
		m[3+2*i], m[4+2*i] = spanOf(field(conn, way, "cipher")), spanOf(field(conn, way, "cipher", "aead"))
	}
	return m
}

// field follows names through structs, and the interfaces and pointers between them. It returns the zero value if it cannot.
func field(v reflect.Value, names ...string) reflect.Value {
	for _, name := range names {
		if v = pointee(v); v.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		v = v.FieldByName(name)
	}
	return v
}

func pointee(v reflect.Value) reflect.Value {
	for v.Kind() == reflect.Interface || v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	return v
}

func spanOf(v reflect.Value) prefetch.Span {
	if v = pointee(v); !v.CanAddr() {
		return prefetch.Span{}
	}
	return prefetch.SpanAt(v.UnsafeAddr(), v.Type().Size())
}
