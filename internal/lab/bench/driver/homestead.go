package driver

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// Homestead is the Protocol of a Homestead cluster. It sends a plain command
// wherever one will do, as an application would, and HS.DO for the rest.
type Homestead struct {
	User, Password string
	// Nameless connections say nothing about themselves. They are for other servers, which may lack HELLO.
	Nameless bool
}

// Greet implements Protocol. It opens as a stock library does, under a name that no server knows.
func (h Homestead) Greet(conn net.Conn) error {
	hello, nameless := []string{"HELLO", "2"}, []string{"PING"}
	if h.User != "" || h.Password != "" {
		nameless = []string{"AUTH", cmp.Or(h.User, "default"), h.Password}
		hello = append(hello, nameless...)
	}
	if h.Nameless {
		_, err := Ask(conn, nameless...)
		return err
	}
	_, err := Ask(conn, hello...)
	if err == nil {
		_, err = Ask(conn, "CLIENT", "SETINFO", "LIB-NAME", "homestead-bench")
	}
	return err
}

// Check fails unless the server would run requests on a connection that it has greeted.
func (Homestead) Check(conn net.Conn) error {
	_, err := Ask(conn, "PING")
	return err
}

// Pool implements Protocol.
func (Homestead) Pool(lane Lane) (Sharing, int) {
	switch lane {
	case Unpredictable:
		return Exclusive, 512
	case Bulk:
		return Pipelined, 2
	}
	return Pipelined, 1
}

// AppendFlush implements Protocol.
func (Homestead) AppendFlush(b []byte) []byte { return b }

// Ask sends one command on an otherwise idle connection, and awaits its reply.
func Ask(conn net.Conn, words ...string) (resp.Value, error) {
	if _, err := conn.Write(resp.AppendCommand(nil, words...)); err != nil {
		return resp.Value{}, err
	}
	var received []byte
	for chunk := make([]byte, 4096); ; {
		n, err := conn.Read(chunk)
		if err != nil {
			return resp.Value{}, err
		}
		received = append(received, chunk[:n]...)
		value, size, err := resp.ParseReply(received)
		if value.IsError() {
			return value, fmt.Errorf("%s: %s", words[0], value.Bytes)
		}
		if size > 0 || err != nil {
			return value, err
		}
	}
}

// A scriptSize counts the commands that make up a request, and their words, with
// the count that HS.DO wants before each.
type scriptSize struct{ commands, words int }

var scriptSizes = [...]scriptSize{
	ReadCart: {1, 3}, ReadBalance: {1, 3}, ReadOrder: {1, 3}, ReadPage: {1, 5}, ReadOrders: {1, 2},
	SetItem: {1, 5}, RemoveItem: {1, 4}, TopUp: {1, 4}, SetStatus: {1, 4},
	Checkout: {4, 16}, Load: {4, 14}, LoadOrder: {1, 4}, ListOrder: {1, 5},
}

func sizeOf(r *Request) scriptSize {
	size := scriptSizes[r.Kind]
	size.words += 2*len(r.Items) + len(r.Names)
	switch {
	case r.Indexed && r.Kind == Checkout:
		return scriptSize{size.commands + 1, size.words + 5}
	case r.Indexed && r.Kind == Load:
		return scriptSize{size.commands + 2, size.words + 10}
	}
	return size
}

func needsDo(r *Request) bool {
	return r.Kind == Checkout || r.Kind == Load || r.Session || len(r.Once) > 0 || r.Level != Default
}

// AppendRequest implements Protocol. Four in five requests are one of three plain reads.
func (Homestead) AppendRequest(b []byte, r *Request) []byte {
	switch nested := needsDo(r); {
	case nested || r.Kind > ReadOrder:
		return appendScript(b, r, nested)
	case r.Kind == ReadCart:
		return AppendKey(append(b, "*2\r\n$7\r\nHGETALL\r\n"...), "cart", r.Tag, nil)
	case r.Kind == ReadBalance:
		return AppendKey(append(b, "*2\r\n$3\r\nGET\r\n"...), "balance", r.Tag, nil)
	}
	return AppendKey(append(b, "*2\r\n$3\r\nGET\r\n"...), "order", r.Tag, r.Order)
}

func appendScript(b []byte, r *Request, nested bool) []byte {
	s := script{b: b, request: r, nested: nested}
	if s.nested {
		s.do()
	}
	switch r.Kind {
	case ReadCart:
		s.command(2, "HGETALL").cart()
	case ReadBalance:
		s.command(2, "GET").balance()
	case ReadOrder:
		s.command(2, "GET").order()
	case ReadPage:
		s.command(4, "ZREVRANGE").index().number(0).number(PageOrders - 1)
	case ReadOrders:
		s.command(1+len(r.Names), "MGET")
		for _, name := range r.Names {
			s.key("order", name)
		}
	case SetItem:
		s.command(4, "HSET").cart().number(int64(r.Field)).bytes(r.Payload)
	case RemoveItem:
		s.command(3, "HDEL").cart().number(int64(r.Field))
	case TopUp:
		s.command(3, "INCRBY").balance().number(TopUpAmount)
	case Checkout:
		s.command(4, "HS.REQUIRE").balance().word(">=").number(Price)
		s.command(3, "DECRBY").balance().number(Price)
		s.command(3, "SET").order().bytes(r.Payload)
		s.command(2, "DEL").cart()
		if r.Indexed {
			s.list()
		}
	case Load:
		s.command(2, "DEL").cart()
		s.command(2+2*len(r.Items), "HSET").cart()
		for field, payload := range r.Items {
			s.number(int64(field)).bytes(payload)
		}
		s.command(3, "SET").balance().number(TopUpAmount)
		s.command(3, "SET").order().bytes(r.Payload)
		if r.Indexed {
			s.command(4, "ZREMRANGEBYSCORE").index().number(int64(r.Number)).word("+inf")
			s.list()
		}
	case SetStatus, LoadOrder:
		s.command(3, "SET").order().bytes(r.Payload)
	case ListOrder:
		s.list()
	case Locate:
		s.command(2, "HS.HOME").cart()
	case Move:
		s.command(3, "HS.MOVE").cart().bytes(r.Payload)
	}
	return s.b
}

// A script spells out a request's commands, alone or nested in HS.DO.
type script struct {
	b       []byte
	request *Request
	nested  bool
}

func (s *script) do() {
	r := s.request
	words := 3 + sizeOf(r).words
	for _, option := range [...]bool{r.Session, len(r.Once) > 0, r.Level != Default} {
		if option {
			words += 2
		}
	}
	s.b = resp.AppendArray(s.b, words)
	s.word("HS.DO").cart()
	if r.Session {
		s.word("SESSION").bytes(r.Token)
	}
	if len(r.Once) > 0 {
		s.word("ONCE").bytes(r.Once)
	}
	switch r.Level {
	case Bounded:
		s.word("READ").word("bounded")
	case Strong:
		s.word("READ").word("strong")
	}
	s.word("RUN")
}

func (s *script) command(words int, name string) *script {
	if s.nested {
		s.number(int64(words))
	} else {
		s.b = resp.AppendArray(s.b, words)
	}
	return s.word(name)
}

func (s *script) list() {
	s.command(4, "ZADD").index().number(int64(s.request.Number)).bytes(s.request.Order)
}

func (s *script) word(word string) *script {
	s.b = resp.AppendBulkString(s.b, word)
	return s
}

func (s *script) bytes(word []byte) *script {
	s.b = resp.AppendBulk(s.b, word)
	return s
}

func (s *script) number(n int64) *script {
	var digits [20]byte
	return s.bytes(strconv.AppendInt(digits[:0], n, 10))
}

func (s *script) cart() *script    { return s.key("cart", nil) }
func (s *script) balance() *script { return s.key("balance", nil) }
func (s *script) index() *script   { return s.key("orders", nil) }
func (s *script) order() *script   { return s.key("order", s.request.Order) }

func (s *script) key(name string, suffix []byte) *script {
	s.b = AppendKey(s.b, name, s.request.Tag, suffix)
	return s
}

// AppendKey appends the word name:{tag}, or name:{tag}:suffix, to a command.
func AppendKey(b []byte, name string, tag, suffix []byte) []byte {
	length := len(name) + len(":{}") + len(tag) + min(len(suffix), 1) + len(suffix)
	if b = append(b, '$'); length >= 10 && length < 100 {
		b = append(b, byte('0'+length/10), byte('0'+length%10))
	} else {
		b = strconv.AppendInt(b, int64(length), 10)
	}
	b = append(append(append(append(append(b, '\r', '\n'), name...), ':', '{'), tag...), '}')
	if len(suffix) > 0 {
		b = append(append(b, ':'), suffix...)
	}
	return append(b, '\r', '\n')
}

// ParseReply implements Protocol.
func (Homestead) ParseReply(buffer []byte, r *Request, reply *Reply) (int, error) {
	if size := parseUsualReply(buffer, r, reply); size > 0 {
		return size, nil
	}
	return parseAnyReply(buffer, r, reply)
}

func parseAnyReply(buffer []byte, r *Request, reply *Reply) (int, error) {
	whole, size, err := resp.ParseReply(buffer)
	if size == 0 || err != nil {
		return 0, err
	}
	if whole.IsError() && (whole.Code() == "LOADING" || bytes.HasPrefix(whole.Bytes, []byte("ERR max number of clients"))) {
		return 0, turnedAway(whole.Bytes)
	}
	value := whole
	if needsDo(r) && !value.IsError() {
		token, replies := value.Next(), value.Next()
		if token.Kind != resp.Bulk || replies.Len != sizeOf(r).commands {
			reply.Status, reply.Cause = Unexpected, whole.String()
			return size, nil
		}
		reply.Token, value = token.Bytes, replies.Next()
		if r.Kind == Checkout {
			value = replies.Next()
		}
	}
	Interpret(value, r.Kind, reply)
	return size, nil
}

// Interpret fills in a reply from the RESP value that holds a request's result.
func Interpret(value resp.Value, kind Kind, reply *Reply) {
	if !value.IsError() {
		if !decode(value, kind, reply) {
			reply.Status, reply.Cause = Unexpected, value.String()
		}
		return
	}
	reply.Cause = string(value.Bytes)
	switch code := value.Code(); {
	case code == "TRYAGAIN", code == "DISKFULL":
		reply.Status = Refused
	case code == "MOVED": // so it asks for the slot map, and tries again
		reply.Status, reply.Cause = Refused, code
	case code == "UNKNOWN":
		reply.Status = Unknown
	case code == "ABORTED" && kind == Checkout:
		reply.Status = Aborted
	default:
		reply.Status = Unexpected
	}
}

func decode(value resp.Value, kind Kind, reply *Reply) bool {
	switch kind {
	case ReadCart:
		for value.Len >= 2 {
			field, err := strconv.Atoi(string(value.Next().Bytes))
			if err != nil {
				return false
			}
			reply.Items = append(reply.Items, Item{field, value.Next().Bytes})
		}
		return value.Kind == resp.Array && value.Len == 0
	case ReadBalance:
		if value.Kind != resp.Bulk {
			return value.Kind == resp.Null
		}
		var err error
		reply.Balance, err = strconv.ParseInt(string(value.Bytes), 10, 64)
		return err == nil
	case ReadOrder:
		if value.Kind != resp.Bulk {
			return value.Kind == resp.Null
		}
		reply.Order = value.Bytes
		return len(value.Bytes) > 0
	case ReadPage, ReadOrders:
		for value.Len > 0 {
			switch element := value.Next(); {
			case element.Kind == resp.Null:
				reply.Values = append(reply.Values, nil)
			case element.Kind == resp.Bulk && len(element.Bytes) > 0:
				reply.Values = append(reply.Values, element.Bytes)
			default:
				return false
			}
		}
		return value.Kind == resp.Array
	case TopUp, Checkout:
		reply.Balance = value.Int
		return value.Kind == resp.Integer
	case Locate:
		for value.Len >= 2 {
			if name, content := value.Next(), value.Next(); string(name.Bytes) == "region" {
				reply.Region = content.Bytes
			}
		}
		return reply.Region != nil
	case SetStatus, LoadOrder, Move:
		return value.Kind == resp.Simple
	default:
		return value.Kind == resp.Integer && (value.Int == 0 || value.Int == 1)
	}
}
