package load

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// CLIENT TRACKING does not tell of every change. So its notices are trusted only while a server that is known runs commands
// that are known, by its own counts. TestListedCommandsAnnounceTheirChanges tries each that writes.

// announcing are the commands that give a notice of each key that they change.
// BITFIELD is not among them, as it lengthens a string even when it overflows and fails.
var announcing = strings.Fields(`append bitop blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin copy decr decrby del delex delifeq
	expire expireat geoadd georadius georadiusbymember geosearchstore getdel getex getset hdel hexpire hexpireat hgetdel hgetex hincrby hincrbyfloat
	hmset hpersist hpexpire hpexpireat hset hsetex hsetnx incr incrby incrbyfloat linsert lmove lmpop lpop lpush lpushx lrem lset ltrim move mset
	msetex msetnx persist pexpire pexpireat pfadd pfcount pfmerge psetex rename renamenx restore rpop rpoplpush rpush rpushx sadd sdiffstore set
	setbit setex setnx setrange sinterstore smove sort spop srem sunionstore unlink xadd xdel xdelex xtrim zadd zdiffstore zincrby zinterstore zmpop
	zpopmax zpopmin zrangestore zrem zremrangebylex zremrangebyrank zremrangebyscore zunionstore`)

// ofGroups are those whose silent changes are all to streams, which the import reads again: see Part.StreamCalls.
var ofGroups = strings.Fields(`xack xackdel xautoclaim xclaim xgroup xreadgroup xsetid`)

// harmless are those that change no key by themselves. The commands of a script or a transaction are counted one by one.
// Of CLUSTER, only the questions are here. Redis 6 counts it as a whole, but deletes keys by it only along with a change of slots.
var harmless = strings.Fields(`acl asking auth bgrewriteaof bgsave bitcount bitfield_ro bitpos client command commandlog config dbsize discard dump
	cluster|countkeysinslot cluster|getkeysinslot cluster|info cluster|keyslot cluster|links cluster|myid cluster|myshardid cluster|nodes
	cluster|replicas cluster|shards cluster|slaves cluster|slots echo eval eval_ro evalsha evalsha_ro exec exists expiretime fcall fcall_ro function
	geodist geohash geopos georadius_ro georadiusbymember_ro geosearch get getbit getrange hello hexists hexpiretime hget hgetall hkeys hlen hmget
	hpexpiretime hpttl hrandfield hscan hstrlen httl hvals info keys lastsave latency lcs lindex llen lpos lrange memory mget module|list monitor
	multi object pexpiretime ping psubscribe psync pttl publish pubsub punsubscribe quit randomkey readonly readwrite replconf reset role save scan
	scard script sdiff select sinter sintercard sismember slowlog smembers smismember sort_ro spublish srandmember sscan ssubscribe stralgo strlen
	subscribe substr sunion sunsubscribe sync time touch ttl type unsubscribe unwatch wait waitaof watch xinfo xlen xpending xrange xread xrevrange
	zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex zrangebyscore zrank zrevrange zrevrangebylex
	zrevrangebyscore zrevrank zscan zscore zunion`)

var (
	knownRelease = regexp.MustCompile(`^(Redis (6\.2|7|8)|Valkey [789])\.`)
	// builtIn are the modules that are part of a server.
	builtIn = []string{"lua", "vectorset"}
)

// Unannounced says why a key may have changed without a notice between two surveys of the Same parts, unless it is a stream.
func Unannounced(before, after []*Part) error {
	for i, part := range after {
		if part.info == nil { // a Homestead, whose notices are its log
			continue
		} else if err := part.unannouncedSince(before[i]); err != nil {
			return err
		}
	}
	return nil
}

func (p *Part) unannouncedSince(earlier *Part) error {
	release := "Redis " + p.info["redis_version"]
	if version, ok := p.info["valkey_version"]; ok {
		release = "Valkey " + version
	}
	if !knownRelease.MatchString(release) {
		return fmt.Errorf("the notices of %q have not been tested", release)
	}
	for _, module := range p.modules {
		if !slices.Contains(builtIn, module) {
			return fmt.Errorf("the source's module %q may change keys without a notice", module)
		}
	}
	was, is := earlier.counts(), p.counts()
	if was["info"] == 0 || is["info"] <= was["info"] || slices.ContainsFunc(slices.Collect(maps.Keys(was)), func(name string) bool { return is[name] < was[name] }) {
		return errors.New("the source's counts of its commands are missing, or have been reset")
	}
	for _, name := range slices.Sorted(maps.Keys(is)) {
		if is[name] != was[name] && !listed(name) {
			return fmt.Errorf("the source has run %q, which may change keys without a notice", strings.ToUpper(strings.ReplaceAll(name, "|", " ")))
		}
	}
	return nil
}

// modulesIn returns the names of those that an INFO lists.
func modulesIn(info string) (names []string) {
	for line := range strings.Lines(info) {
		if rest, ok := strings.CutPrefix(line, "module:name="); ok {
			name, _, _ := strings.Cut(rest, ",")
			names = append(names, name)
		}
	}
	return names
}

func listed(name string) bool {
	parent, _, _ := strings.Cut(name, "|")
	return name == "cluster" || slices.ContainsFunc([][]string{announcing, ofGroups, harmless}, func(list []string) bool {
		return slices.Contains(list, name) || slices.Contains(list, parent)
	})
}

// counts returns how often the server has run each command.
func (p *Part) counts() map[string]int64 {
	counts := map[string]int64{}
	for field := range p.info {
		if name, ok := strings.CutPrefix(field, "cmdstat_"); ok {
			counts[name], _ = strconv.ParseInt(strings.TrimPrefix(calls(p.info, name), "calls="), 10, 64) // or else none
		}
	}
	return counts
}
