package client

import "strconv"

// Require returns a guard: unless the integer at key compares with n as op says,
// the request writes nothing and fails with ErrAborted. A missing key counts as 0.
// The operators are = != < <= > and >=.
//
// Only a guard stops a request. A command with a condition of its own, such as SET
// with NX, does not stop those beside it.
func Require(key, op string, n int64) Command {
	return Command{"HS.REQUIRE", key, op, strconv.FormatInt(n, 10)}
}

// RequireValue returns a guard that the string at key is value.
func RequireValue(key, value string) Command { return Command{"HS.REQUIRE", key, "IS", value} }

// RequireField returns a guard that a field of the hash at key is value.
func RequireField(key, field, value string) Command {
	return Command{"HS.REQUIRE", key, "FIELD", field, "IS", value}
}

// RequireExists returns a guard that key exists.
func RequireExists(key string) Command { return Command{"HS.REQUIRE", key, "EXISTS"} }

// RequireMissing returns a guard that key does not exist.
func RequireMissing(key string) Command { return Command{"HS.REQUIRE", key, "MISSING"} }
