// Package resp reads and writes the Redis serialization protocol, versions 2
// and 3. Writers append to a buffer, and parsers return slices of theirs, so
// neither allocates.
package resp

import (
	"strconv"
	"strings"
)

// AppendSimple appends a status, such as OK. Line breaks become spaces.
func AppendSimple(b []byte, s string) []byte { return appendLine(b, '+', s) }

// AppendError appends an error, whose first word is its code. Line breaks
// become spaces, so the message may quote a client's input.
//
// go-redis resends a whole pipeline if it finds Valkey's -READONLY error anywhere in
// another one, where a key's name could put it. So that word is put in lower case.
func AppendError(b []byte, message string) []byte {
	return appendLine(b, '-', strings.ReplaceAll(message, "-READONLY", "-readonly"))
}

// AppendInt appends an integer.
func AppendInt(b []byte, n int64) []byte { return appendHeader(b, ':', n) }

// AppendBulk appends a byte string.
func AppendBulk(b, s []byte) []byte {
	return append(append(appendHeader(b, '$', int64(len(s))), s...), '\r', '\n')
}

// AppendBulkString is AppendBulk for a string.
func AppendBulkString(b []byte, s string) []byte {
	return append(append(appendHeader(b, '$', int64(len(s))), s...), '\r', '\n')
}

// AppendText appends text that is meant to be shown as it is: a verbatim
// string in RESP3.
func AppendText(b []byte, s string, resp3 bool) []byte {
	if !resp3 {
		return AppendBulkString(b, s)
	}
	const format = "txt:"
	b = append(appendHeader(b, '=', int64(len(format)+len(s))), format...)
	return append(append(b, s...), '\r', '\n')
}

// AppendArray starts an array of n elements.
func AppendArray(b []byte, n int) []byte { return appendHeader(b, '*', int64(n)) }

// AppendMap starts a map of n pairs, which is a flat array in RESP2.
func AppendMap(b []byte, n int, resp3 bool) []byte {
	if resp3 {
		return appendHeader(b, '%', int64(n))
	}
	return AppendArray(b, 2*n)
}

// AppendSet starts a set of n elements, which is an array in RESP2.
func AppendSet(b []byte, n int, resp3 bool) []byte {
	if resp3 {
		return appendHeader(b, '~', int64(n))
	}
	return AppendArray(b, n)
}

// AppendNull appends a missing string.
func AppendNull(b []byte, resp3 bool) []byte {
	if resp3 {
		return append(b, "_\r\n"...)
	}
	return append(b, "$-1\r\n"...)
}

// AppendNullArray appends a missing array.
func AppendNullArray(b []byte, resp3 bool) []byte {
	if resp3 {
		return append(b, "_\r\n"...)
	}
	return append(b, "*-1\r\n"...)
}

// AppendCommand appends a request, as a client sends it.
func AppendCommand[Word string | []byte](b []byte, words ...Word) []byte {
	b = AppendArray(b, len(words))
	for _, word := range words {
		b = append(append(appendHeader(b, '$', int64(len(word))), word...), '\r', '\n')
	}
	return b
}

func appendHeader(b []byte, kind byte, n int64) []byte {
	switch {
	case uint64(n) < 10:
		return append(b, kind, byte('0'+n), '\r', '\n')
	case uint64(n) < 100:
		return append(b, kind, byte('0'+n/10), byte('0'+n%10), '\r', '\n')
	case uint64(n) < 1000:
		return append(b, kind, byte('0'+n/100), byte('0'+n/10%10), byte('0'+n%10), '\r', '\n')
	case uint64(n) < 10_000:
		return append(b, kind, byte('0'+n/1000), byte('0'+n/100%10), byte('0'+n/10%10), byte('0'+n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(b, kind), n, 10), '\r', '\n')
}

func appendLine(b []byte, kind byte, s string) []byte {
	b = append(append(b, kind), s...)
	for i := len(b) - len(s); i < len(b); i++ {
		if b[i] == '\r' || b[i] == '\n' {
			b[i] = ' '
		}
	}
	return append(b, '\r', '\n')
}
