package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

// statements holds one prepared statement for each kind of request. Its
// parameters are the user, then the field or the order's name, then payloads.
var statements = map[driver.Kind]struct{ name, sql string }{
	driver.ReadCart:    {"cart", `SELECT field, payload FROM items WHERE user_id = $1`},
	driver.ReadBalance: {"balance", `SELECT amount FROM balances WHERE user_id = $1`},
	driver.ReadOrder:   {"order", `SELECT payload FROM orders WHERE user_id = $1 AND name = $2`},
	driver.SetItem:     {"set", `INSERT INTO items VALUES ($1, $2, $3) ON CONFLICT (user_id, field) DO UPDATE SET payload = $3`},
	driver.RemoveItem:  {"remove", `DELETE FROM items WHERE user_id = $1 AND field = $2`},
	driver.TopUp:       {"top_up", fmt.Sprintf(`UPDATE balances SET amount = amount + %d WHERE user_id = $1 RETURNING amount`, driver.TopUpAmount)},
	driver.Checkout: {"checkout", fmt.Sprintf(`
		WITH paid AS (UPDATE balances SET amount = amount - %[1]d WHERE user_id = $1 AND amount >= %[1]d RETURNING amount),
			stored AS (INSERT INTO orders SELECT $1, $2, $3 FROM paid),
			emptied AS (DELETE FROM items WHERE user_id = $1 AND EXISTS (SELECT FROM paid))
		SELECT amount FROM paid`, driver.Price)},
	driver.Load: {"load", fmt.Sprintf(`
		WITH funded AS (INSERT INTO balances VALUES ($1, %d) ON CONFLICT DO NOTHING),
			stored AS (INSERT INTO orders VALUES ($1, $2, $3) ON CONFLICT DO NOTHING),
			filled AS (INSERT INTO items VALUES ($1, 0, $4), ($1, 1, $5), ($1, 2, $6) ON CONFLICT DO NOTHING)
		SELECT set_config('synchronous_commit', 'off', true)`, driver.TopUpAmount)},
	driver.LoadOrder: {"load_order", `
		WITH stored AS (INSERT INTO orders VALUES ($1, $2, $3) ON CONFLICT DO NOTHING)
		SELECT set_config('synchronous_commit', 'off', true)`},
	// The message gives the commit something to log, and so something to wait for.
	driver.Barrier: {"barrier", `SELECT set_config('synchronous_commit', 'on', true), pg_logical_emit_message(true, '', '')`},
}

var binaryFormat = []int16{pgproto3.BinaryFormat}

func (p postgres) Greet(socket net.Conn) error {
	config, err := pgconn.ParseConfig(connectionString(socket.RemoteAddr().String()))
	if err != nil {
		return err
	}
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	if p.earlyCommit {
		config.RuntimeParams["synchronous_commit"] = "off"
	}
	ctx := context.Background() // the socket has a deadline
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	for _, s := range statements {
		if _, err := conn.Prepare(ctx, s.name, s.sql, nil); err != nil {
			return err
		}
	}
	if err := conn.SyncConn(ctx); err != nil {
		return err
	}
	_, err = conn.Hijack()
	return err
}

func (p postgres) Pool(lane driver.Lane) (driver.Sharing, int) {
	switch {
	case lane == driver.Reads || lane == driver.DetourReads:
		return driver.Pipelined, 4 // a connection is one process, and so one core
	case lane == driver.Bulk:
		return driver.Batched, 4
	case p.earlyCommit:
		return driver.Batched, 256
	}
	return driver.Exclusive, 512 // a commit blocks its connection
}

func (p postgres) AppendRequest(b []byte, r *driver.Request) []byte {
	var (
		user, field [8]byte
		space       [6][]byte
	)
	parameters := space[:0]
	if r.Kind != driver.Barrier {
		id, _ := strconv.ParseUint(string(r.Tag[bytes.LastIndexByte(r.Tag, 'u')+1:]), 10, 64)
		parameters = append(parameters, binary.BigEndian.AppendUint64(user[:0], id))
	}
	switch r.Kind {
	case driver.SetItem, driver.RemoveItem:
		parameters = append(parameters, binary.BigEndian.AppendUint16(field[:0], uint16(r.Field)))
	case driver.ReadOrder, driver.Checkout, driver.Load, driver.LoadOrder:
		parameters = append(parameters, r.Order)
	}
	if len(r.Payload) > 0 {
		parameters = append(append(parameters, r.Payload), r.Items...)
	}
	// Encoding fails only on a message of a gigabyte.
	b, _ = (&pgproto3.Bind{
		PreparedStatement: statements[r.Kind].name, Parameters: parameters,
		ParameterFormatCodes: binaryFormat, ResultFormatCodes: binaryFormat,
	}).Encode(b)
	b, _ = (&pgproto3.Execute{}).Encode(b)
	if r.Kind.IsWrite() {
		return p.AppendFlush(b) // a transaction of its own
	}
	return b
}

func (postgres) AppendFlush(b []byte) []byte {
	b, _ = (&pgproto3.Sync{}).Encode(b)
	return b
}

// ParseReply ends a read at its CommandComplete, and a write at the
// ReadyForQuery that follows its commit.
func (postgres) ParseReply(buffer []byte, r *driver.Request, reply *driver.Reply) (int, error) {
	const headerBytes = 5
	if r.Kind == driver.Checkout {
		reply.Status = driver.Aborted // unless a row comes
	}
	for size := 0; len(buffer) >= size+headerBytes; {
		kind, end := buffer[size], size+1+int(binary.BigEndian.Uint32(buffer[size+1:]))
		if end > len(buffer) {
			break
		}
		body := buffer[size+headerBytes : end]
		size = end
		switch {
		case kind == 'D':
			if err := readRow(body, r.Kind, reply); err != nil {
				return 0, err
			}
		case kind == 'E':
			var failure pgproto3.ErrorResponse
			if err := failure.Decode(body); err != nil || !r.Kind.IsWrite() {
				// The rest of the pipeline has been skipped along with the read.
				return 0, fmt.Errorf("a request failed: %s", failure.Message)
			}
			reply.Status, reply.Cause = driver.Refused, failure.Message
		case kind == 'C' && !r.Kind.IsWrite(), kind == 'Z' && r.Kind.IsWrite():
			return size, nil
		}
	}
	return 0, nil
}

func readRow(body []byte, kind driver.Kind, reply *driver.Reply) error {
	var row pgproto3.DataRow
	if err := row.Decode(body); err != nil {
		return err
	}
	switch kind {
	case driver.ReadCart:
		reply.Items = append(reply.Items, driver.Item{Field: int(binary.BigEndian.Uint16(row.Values[0])), Payload: row.Values[1]})
	case driver.ReadOrder:
		reply.Order = row.Values[0]
	case driver.ReadBalance, driver.TopUp, driver.Checkout:
		reply.Status, reply.Balance = driver.Answered, int64(binary.BigEndian.Uint64(row.Values[0]))
	}
	return nil
}
