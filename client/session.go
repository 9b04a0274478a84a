package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"
)

// Command is one Redis command, word by word.
type Command []string

// Session is one user's view of the cluster: its reads show its own writes and
// never go backward, in any region. It is cheap, so make one for each request
// that you serve. It is not safe for concurrent use.
type Session struct {
	client *Client
	token  string
}

// Session continues the session that a token stands for. The empty token starts
// a new one.
func (c *Client) Session(token string) *Session { return &Session{client: c, token: token} }

// Token returns what the session has seen so far, as ASCII that fits a cookie.
func (s *Session) Token() string { return s.token }

// Read runs commands that write nothing on one consistent view of key's
// partition, in the nearest working region. It shows the session's own writes,
// and everyone else's that are more than two seconds old. If a command is
// one that writes, nothing runs, and the error is ErrNotARead.
func (s *Session) Read(ctx context.Context, key string, commands ...Command) ([]Reply, error) {
	return s.read(ctx, key, "session", commands)
}

// ReadStrong is a Read at the partition's home, which shows every confirmed write.
func (s *Session) ReadStrong(ctx context.Context, key string, commands ...Command) ([]Reply, error) {
	return s.read(ctx, key, "strong", commands)
}

func (s *Session) read(ctx context.Context, key, level string, commands []Command) ([]Reply, error) {
	return s.run(ctx, request{args: []any{"HS.DO", key, "READ", level, "NOWRITE"}, crossesRegions: level == "strong"}, commands)
}

// Write runs commands in key's partition, all or nothing, and exactly once. It
// retries until it knows the outcome, so give ctx a deadline. If that passes first
// the error is ErrUnavailable or an *UnknownError. Once an attempt may have run, every
// error is an *UnknownError, unless it is the outcome that the cluster has stored.
func (s *Session) Write(ctx context.Context, key string, commands ...Command) ([]Reply, error) {
	return s.write(ctx, key, drawID(), false, commands)
}

// WriteOnce is a Write under an id that the caller chose, such as a payment's. A
// repeat, from any process, gets the first outcome, even if that was ErrAborted.
// The cluster remembers an id for a day, separately for each partition. For
// longer, have the write store a key, and guard it with RequireMissing.
//
// The id of an *UnknownError stays unknown until the cluster has answered for it. An
// id of your own that another Client has used looks new, so an error such as
// ErrUnavailable then means only that this call wrote nothing.
func (s *Session) WriteOnce(ctx context.Context, key, id string, commands ...Command) ([]Reply, error) {
	if id == "" {
		return nil, errors.New("homestead: a write's id must not be empty")
	}
	replies, err := s.write(ctx, key, id, s.client.doubts.has(id), commands)
	if _, unknown := errors.AsType[*UnknownError](err); unknown {
		s.client.doubts.add(id)
	}
	return replies, err
}

func (s *Session) write(ctx context.Context, key, id string, inDoubt bool, commands []Command) ([]Reply, error) {
	return s.run(ctx, request{args: []any{"HS.DO", key, "ONCE", id}, crossesRegions: true, once: id, inDoubt: inDoubt}, commands)
}

func (s *Session) run(ctx context.Context, r request, commands []Command) ([]Reply, error) {
	r.args = append(r.args, "SESSION", s.token, "RUN")
	for _, words := range commands {
		r.args = append(r.args, len(words))
		for _, word := range words {
			r.args = append(r.args, word)
		}
	}
	answer, err := s.client.do(ctx, r)
	if err != nil {
		return nil, err
	}
	if answer, _ := answer.([]any); len(answer) == 2 {
		token, isToken := answer[0].(string)
		if values, _ := answer[1].([]any); isToken && len(values) == len(commands) {
			s.token = token
			return replies(values), nil
		}
	}
	return nil, fmt.Errorf("homestead: unexpected reply %v", answer)
}

// Reply is one command's reply. It has go-redis's conversions, such as Text, Int64
// and StringSlice, which return redis.Nil for a missing value.
type Reply struct{ *redis.Cmd }

func replies(values []any) []Reply {
	all := make([]Reply, len(values))
	for i, value := range values {
		all[i] = Reply{redis.NewCmdResult(value, nil)}
		if value == nil {
			all[i].SetErr(redis.Nil)
		}
	}
	return all
}

// Missing reports whether the reply is null, as for a GET of an absent key.
func (r Reply) Missing() bool { return r.Val() == nil }

// Map converts a reply of fields and values, such as HGETALL's.
func (r Reply) Map() (map[string]string, error) {
	words, err := r.StringSlice()
	if err != nil {
		return nil, err
	}
	if len(words)%2 != 0 {
		return nil, errors.New("homestead: the reply is not a list of pairs")
	}
	fields := make(map[string]string, len(words)/2)
	for i := 0; i < len(words); i += 2 {
		fields[words[i]] = words[i+1]
	}
	return fields, nil
}
