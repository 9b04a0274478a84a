// Package differential sends the same random commands to Homestead and to a
// real valkey-server, and requires the replies to agree.
//
// The tests skip unless valkey-server is on PATH or named by $VALKEY_SERVER.
// They are written against Valkey 9.1. For a longer search, raise -seeds.
package differential
