package command

import (
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// keySpec locates a command's keys; see Spec.
type keySpec struct {
	first, last, step, count int
	find                     func(args [][]byte) [][]byte
}

var (
	noKeys           = keySpec{}
	oneKey           = keySpec{first: 1, last: 1, step: 1}
	twoKeys          = keySpec{first: 1, last: 2, step: 1}
	allKeys          = keySpec{first: 1, last: -1, step: 1}
	allButLast       = keySpec{first: 1, last: -2, step: 1}
	pairedKeys       = keySpec{first: 1, last: -1, step: 2}
	countedKeys      = keySpec{count: 1}
	countedSecond    = keySpec{count: 2}
	targetAndCounted = keySpec{first: 1, last: 1, step: 1, count: 2}
	secondWord       = keySpec{first: 2, last: 2, step: 1, find: subcommandKey}
	afterStreams     = keySpec{find: streamKeys}
	afterScript      = keySpec{find: scriptKeys}
)

type row struct {
	name            string
	arity           int
	flags           Flags
	keys            keySpec
	run             handler
	syntax, summary string
}

const (
	expireOptions  = " [NX|XX|GT|LT]"
	fieldsSyntax   = " FIELDS numfields field [field ...]"
	scanSyntax     = "cursor [MATCH pattern] [COUNT count]"
	restoreSyntax  = "key milliseconds payload [REPLACE] [ABSTTL] [IDLETIME seconds|FREQ frequency]"
	limitOption    = " [LIMIT offset count]"
	combineOptions = "numkeys key [key ...] [WEIGHTS weight ...] [AGGREGATE SUM|MIN|MAX]"
	trimOptions    = "MAXLEN|MINID [=|~] threshold [LIMIT count]"
	scriptOptions  = " numkeys [key ...] [arg ...]"
	expiryOptions  = "EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds"
)

const (
	blockingWrite = Write | Returns | Blocks
	publishes     = Write | Frees | Publishes | Format8
	subscribes    = Connection | ReadOnly | Format8
)

// table lists every command, in the order of the reference.
var table = []struct {
	name string
	rows []row
}{
	{"homestead", []row{
		{"hs.do", -5, Connection | Write, oneKey, nil, "key [SESSION token] [ONCE id] [READ session|bounded|strong] [NOWRITE] RUN n command [arg ...] [n command [arg ...] ...]", "Runs commands in the key's partition, all or nothing."},
		{"hs.require", -3, ReadOnly | Guard, oneKey, require, "key [FIELD field] condition", "Aborts the enclosing HS.DO or MULTI unless a key, or a field of its hash, meets the condition."},
		{"hs.send", -3, Write | Guard, noKeys, send, "command [arg ...]", "Inside HS.DO or MULTI, has a command run exactly once in another partition."},
		{"hs.feed", -2, Connection, noKeys, nil, "CREATE name MATCH pattern [STREAMS n] [RETAIN seconds] [SNAPSHOT] | DROP name | INFO name | LIST", "Manages the feeds of changes."},
		{"hs.client", 3, Connection, noKeys, nil, "NOMOVE|STORED ON|OFF", "Says whether the connection's requests may move homes, or whether the errors that are stored under ONCE ids are marked."},
		{"hs.home", 2, Connection | ReadOnly, oneKey, nil, "key", "Tells where the key's partition has its home."},
		{"hs.move", -3, Connection | Write, oneKey, nil, "key region [PIN|KEEPPIN] [FENCED]", "Moves the partition's home. PIN stops automatic moves, and KEEPPIN leaves a pinned one alone. FENCED is for \"homestead restore\"."},
		{"hs.layout", 1, Connection, noKeys, nil, "", "Tells which node of this region leads each shard."},
		{"hs.scan", -3, ReadOnly | NotPlain, oneKey, scanPartition, "key " + scanSyntax + " [TYPE type]", "Walks over the keys of the key's partition."},
		{"hs.version", 2, ReadOnly | NotPlain, oneKey, version, "key", "Returns a text that changes with every write of the key, for \"homestead import\"."},
		{EraseName, 2, Write | Frees | Audited, oneKey, erase, "key", "Deletes the key's partition and its ONCE replies, and has their bytes purged from every disk."},
		{"hs.load", -6, Write | Admin | Audited, oneKey, load, "key nonce erased-at step data [deadline]", "Writes a partition from a backup, for \"homestead restore\"."},
		{"hs.fence", -1, Connection | Admin, noKeys, nil, "[ON version | OFF [version] | LEFTOVERS]", "Shows or sets the fence by which \"homestead restore\" keeps clients from a cluster that it is filling, or counts the shards that are not new."},
		{"hs.admin", -2, Connection | Admin, noKeys, nil, "subcommand [arg ...]", "Carries an operator's request."},
	}},
	{"string", []row{
		{"get", 2, ReadOnly, oneKey, get, "key", "Returns a string."},
		{"set", -3, Write, oneKey, set, "key value [NX|XX|IFEQ value] [GET] [" + expiryOptions + "|KEEPTTL]", "Stores a string, replacing a key of any type."},
		{"setnx", 3, Write, oneKey, setnx, "key value", "Stores a string unless the key exists."},
		{"setex", 4, Write, oneKey, setex(seconds), "key seconds value", "Stores a string that expires."},
		{"psetex", 4, Write, oneKey, setex(milliseconds), "key milliseconds value", "Stores a string that expires."},
		{"getset", 3, Write | Returns, oneKey, getset, "key value", "Stores a string and returns the old one."},
		{"getdel", 2, Write | Frees | Returns, oneKey, getdel, "key", "Returns a string and deletes it."},
		{"getex", -2, Write | Frees | Returns, oneKey, getex, "key [" + expiryOptions + "|PERSIST]", "Returns a string and changes its expiry."},
		{"delifeq", 3, Write | Frees, oneKey, delifeq, "key value", "Deletes a string if it has the given value."},
		{"mget", -2, ReadOnly | PerKey, allKeys, mget, "key [key ...]", "Returns several strings, from any partitions."},
		{"mset", -3, Write | PerKey, pairedKeys, mset, "key value [key value ...]", "Stores several strings, in any partitions of one slot."},
		{"msetnx", -3, Write, pairedKeys, setnx, "key value [key value ...]", "Stores several strings unless any of the keys exists."},
		{"append", 3, Write, oneKey, appendString, "key value", "Extends a string."},
		{"strlen", 2, ReadOnly, oneKey, strlen, "key", "Returns a string's length."},
		{"getrange", 4, ReadOnly, oneKey, getrange, "key start end", "Returns part of a string."},
		{"substr", 4, ReadOnly, oneKey, getrange, "key start end", "Older name of GETRANGE."},
		{"setrange", 4, Write, oneKey, setrange, "key offset value", "Overwrites part of a string."},
		{"incr", 2, Write, oneKey, incr, "key", "Adds one to a counter."},
		{"decr", 2, Write, oneKey, decr, "key", "Takes one from a counter."},
		{"incrby", 3, Write, oneKey, incrby, "key increment", "Adds to a counter."},
		{"decrby", 3, Write, oneKey, decrby, "key decrement", "Takes from a counter."},
		{"incrbyfloat", 3, Write, oneKey, incrbyfloat, "key increment", "Adds to a decimal number."},
	}},
	{"generic", []row{
		{"del", -2, Write | PerKey | Deletes | Frees, allKeys, del, "key [key ...]", "Deletes keys in any partitions, in constant time each."},
		{"unlink", -2, Write | PerKey | Deletes | Frees, allKeys, del, "key [key ...]", "Same as DEL."},
		{"exists", -2, ReadOnly | PerKey, allKeys, exists, "key [key ...]", "Counts the keys that exist, in any partitions."},
		{"touch", -2, ReadOnly | PerKey, allKeys, exists, "key [key ...]", "Same as EXISTS."},
		{"type", 2, ReadOnly, oneKey, typeOf, "key", "Returns a key's type."},
		{"rename", 3, Write, twoKeys, rename, "key newkey", "Renames a key."},
		{"renamenx", 3, Write, twoKeys, renamenx, "key newkey", "Renames a key unless the new name is taken."},
		{"copy", -3, Write, twoKeys, copyKey, "source destination [DB 0] [REPLACE]", "Copies a key."},
		{"dump", 2, ReadOnly | NotPlain, oneKey, dump, "key", "Returns a key's value in Valkey's serialized form."},
		{"restore", -4, Write, oneKey, restore, restoreSyntax, "Creates a key from what DUMP returned, here or in Valkey or Redis."},
		{"restore-asking", -4, Write, oneKey, restore, restoreSyntax, "Same as RESTORE. A Valkey cluster's MIGRATE sends it."},
		{"expire", -3, Write | Frees, oneKey, expire(seconds), "key seconds" + expireOptions, "Sets a key's time to live."},
		{"pexpire", -3, Write | Frees, oneKey, expire(milliseconds), "key milliseconds" + expireOptions, "Sets a key's time to live."},
		{"expireat", -3, Write | Frees, oneKey, expire(unixSeconds), "key unix-seconds" + expireOptions, "Sets when a key expires."},
		{"pexpireat", -3, Write | Frees, oneKey, expire(unixMilliseconds), "key unix-milliseconds" + expireOptions, "Sets when a key expires."},
		{"ttl", 2, ReadOnly, oneKey, ttl(seconds), "key", "Returns the seconds that a key has left."},
		{"pttl", 2, ReadOnly, oneKey, ttl(milliseconds), "key", "Returns the milliseconds that a key has left."},
		{"expiretime", 2, ReadOnly, oneKey, ttl(unixSeconds), "key", "Returns when a key expires, in Unix seconds."},
		{"pexpiretime", 2, ReadOnly, oneKey, ttl(unixMilliseconds), "key", "Returns when a key expires, in Unix milliseconds."},
		{"persist", 2, Write | Frees, oneKey, persist, "key", "Removes a key's expiry."},
		{"memory", -2, ReadOnly, secondWord, memory, "USAGE key [SAMPLES count]", "Estimates the bytes that one replica stores for a key."},
		{"object", -2, Connection | ReadOnly, secondWord, nil, "FREQ key", "Rates how much this node's clients have lately used a key."},
		{"scan", -2, ReadOnly | Surveys, noKeys, nil, scanSyntax + " [TYPE type]", "Walks over all keys of the database, from any node."},
	}},
	{"hash", []row{
		{"hset", -4, Write, oneKey, hset, "key field value [field value ...]", "Stores fields."},
		{"hmset", -4, Write, oneKey, hmset, "key field value [field value ...]", "Older form of HSET."},
		{"hsetnx", 4, Write, oneKey, hsetnx, "key field value", "Stores a field unless it exists."},
		{"hget", 3, ReadOnly, oneKey, hget, "key field", "Returns a field's value."},
		{"hmget", -3, ReadOnly, oneKey, hmget, "key field [field ...]", "Returns several fields' values."},
		{"hgetall", 2, ReadOnly, oneKey, hgetall, "key", "Returns all fields and values."},
		{"hkeys", 2, ReadOnly, oneKey, hkeys, "key", "Returns all fields."},
		{"hvals", 2, ReadOnly, oneKey, hvals, "key", "Returns all values."},
		{"hdel", -3, Write | Frees, oneKey, removeMembers(layout.HashKind), "key field [field ...]", "Deletes fields."},
		{"hlen", 2, ReadOnly, oneKey, length(layout.HashKind), "key", "Counts the fields."},
		{"hexists", 3, ReadOnly, oneKey, isMember(layout.HashKind), "key field", "Tells whether a field exists."},
		{"hstrlen", 3, ReadOnly, oneKey, hstrlen, "key field", "Returns the length of a field's value."},
		{"hincrby", 4, Write, oneKey, hincrby, "key field increment", "Adds to a counter in a field."},
		{"hincrbyfloat", 4, Write, oneKey, hincrbyfloat, "key field increment", "Adds to a decimal number in a field."},
		{"hexpire", -6, Write | Frees | Format8, oneKey, hexpire(seconds), "key seconds" + expireOptions + fieldsSyntax, "Sets fields' [time to live](#fields-that-expire)."},
		{"hpexpire", -6, Write | Frees | Format8, oneKey, hexpire(milliseconds), "key milliseconds" + expireOptions + fieldsSyntax, "Sets fields' time to live."},
		{"hexpireat", -6, Write | Frees | Format8, oneKey, hexpire(unixSeconds), "key unix-seconds" + expireOptions + fieldsSyntax, "Sets when fields expire."},
		{"hpexpireat", -6, Write | Frees | Format8, oneKey, hexpire(unixMilliseconds), "key unix-milliseconds" + expireOptions + fieldsSyntax, "Sets when fields expire."},
		{"httl", -5, ReadOnly | Format8, oneKey, httl(seconds), "key" + fieldsSyntax, "Returns the seconds that fields have left."},
		{"hpttl", -5, ReadOnly | Format8, oneKey, httl(milliseconds), "key" + fieldsSyntax, "Returns the milliseconds that fields have left."},
		{"hexpiretime", -5, ReadOnly | Format8, oneKey, httl(unixSeconds), "key" + fieldsSyntax, "Returns when fields expire, in Unix seconds."},
		{"hpexpiretime", -5, ReadOnly | Format8, oneKey, httl(unixMilliseconds), "key" + fieldsSyntax, "Returns when fields expire, in Unix milliseconds."},
		{"hpersist", -5, Write | Frees | Format8, oneKey, hpersist, "key" + fieldsSyntax, "Removes fields' expiry."},
		{"hgetdel", -5, Write | Frees | Returns | Format8, oneKey, hgetdel, "key" + fieldsSyntax, "Returns fields and deletes them."},
		{"hgetex", -5, Write | Frees | Returns | Format8, oneKey, hgetex, "key [" + expiryOptions + "|PERSIST]" + fieldsSyntax, "Returns fields and changes their expiry."},
		{"hsetex", -6, Write | Format8, oneKey, hsetex, "key [NX|XX] [FNX|FXX] [" + expiryOptions + "|KEEPTTL] FIELDS numfields field value [field value ...]", "Stores fields that expire."},
		{"hrandfield", -2, ReadOnly, oneKey, randomMembers(layout.HashKind), "key [count [WITHVALUES]]", "Returns random fields."},
		{"hscan", -3, ReadOnly, oneKey, scanMembers(layout.HashKind), "key " + scanSyntax + " [NOVALUES]", "Walks over the fields."},
	}},
	{"list", []row{
		{"lpush", -3, Write, oneKey, push(engine.Left), "key element [element ...]", "Adds elements at the head."},
		{"rpush", -3, Write, oneKey, push(engine.Right), "key element [element ...]", "Adds elements at the tail."},
		{"lpushx", -3, Write, oneKey, pushx(engine.Left), "key element [element ...]", "Adds elements at the head of a list that exists."},
		{"rpushx", -3, Write, oneKey, pushx(engine.Right), "key element [element ...]", "Adds elements at the tail of a list that exists."},
		{"lpop", -2, Write | Frees | Returns, oneKey, pop(engine.Left), "key [count]", "Takes elements from the head."},
		{"rpop", -2, Write | Frees | Returns, oneKey, pop(engine.Right), "key [count]", "Takes elements from the tail."},
		{"lmpop", -4, Write | Frees | Returns, countedKeys, lmpop, "numkeys key [key ...] LEFT|RIGHT [COUNT count]", "Takes elements from the first list that has any."},
		{"llen", 2, ReadOnly, oneKey, length(layout.ListKind), "key", "Counts the elements."},
		{"lindex", 3, ReadOnly, oneKey, lindex, "key index", "Returns an element."},
		{"lset", 4, Write, oneKey, lset, "key index element", "Replaces an element."},
		{"lrange", 4, ReadOnly, oneKey, lrange, "key start stop", "Returns a range of elements."},
		{"ltrim", 4, Write | Frees, oneKey, ltrim, "key start stop", "Keeps only a range of elements."},
		{"lrem", 4, Write | Frees, oneKey, lrem, "key count element", "Removes elements by value."},
		{"linsert", 5, Write, oneKey, linsert, "key BEFORE|AFTER pivot element", "Adds an element beside another."},
		{"lpos", -3, ReadOnly, oneKey, lpos, "key element [RANK rank] [COUNT count] [MAXLEN length]", "Finds elements by value."},
		{"lmove", 5, Write | Returns, twoKeys, lmove, "source destination LEFT|RIGHT LEFT|RIGHT", "Moves an element between lists."},
		{"rpoplpush", 3, Write | Returns, twoKeys, rpoplpush, "source destination", "Older form of LMOVE RIGHT LEFT."},
		{"blpop", -3, blockingWrite | Frees, allButLast, blockingPop(layout.ListKind, engine.Left), "key [key ...] timeout", "Takes the head of the first list that has one, or waits for it."},
		{"brpop", -3, blockingWrite | Frees, allButLast, blockingPop(layout.ListKind, engine.Right), "key [key ...] timeout", "Takes the tail of the first list that has one, or waits for it."},
		{"blmpop", -5, blockingWrite | Frees, countedSecond, blockingMultiPop(lmpop), "timeout numkeys key [key ...] LEFT|RIGHT [COUNT count]", "LMPOP that waits."},
		{"blmove", 6, blockingWrite, twoKeys, blockingMove(lmove), "source destination LEFT|RIGHT LEFT|RIGHT timeout", "LMOVE that waits."},
		{"brpoplpush", 4, blockingWrite, twoKeys, blockingMove(rpoplpush), "source destination timeout", "Older form of BLMOVE RIGHT LEFT."},
	}},
	{"set", []row{
		{"sadd", -3, Write, oneKey, sadd, "key member [member ...]", "Adds members."},
		{"srem", -3, Write | Frees, oneKey, removeMembers(layout.SetKind), "key member [member ...]", "Removes members."},
		{"scard", 2, ReadOnly, oneKey, length(layout.SetKind), "key", "Counts the members."},
		{"sismember", 3, ReadOnly, oneKey, isMember(layout.SetKind), "key member", "Tests for a member."},
		{"smismember", -3, ReadOnly, oneKey, smismember, "key member [member ...]", "Tests for several members."},
		{"smembers", 2, ReadOnly, oneKey, smembers, "key", "Returns all members."},
		{"spop", -2, Write | Frees | Returns, oneKey, spop, "key [count]", "Takes random members."},
		{"srandmember", -2, ReadOnly, oneKey, randomMembers(layout.SetKind), "key [count]", "Returns random members."},
		{"smove", 4, Write, twoKeys, smove, "source destination member", "Moves a member between sets."},
		{"sinter", -2, ReadOnly, allKeys, combineSets(intersection), "key [key ...]", "Returns the members common to all the sets."},
		{"sunion", -2, ReadOnly, allKeys, combineSets(union), "key [key ...]", "Returns the members of any of the sets."},
		{"sdiff", -2, ReadOnly, allKeys, combineSets(difference), "key [key ...]", "Returns the members of only the first set."},
		{"sinterstore", -3, Write, allKeys, storeSets(intersection), "destination key [key ...]", "Stores what SINTER returns."},
		{"sunionstore", -3, Write, allKeys, storeSets(union), "destination key [key ...]", "Stores what SUNION returns."},
		{"sdiffstore", -3, Write, allKeys, storeSets(difference), "destination key [key ...]", "Stores what SDIFF returns."},
		{"sintercard", -3, ReadOnly, countedKeys, sintercard, "numkeys key [key ...] [LIMIT limit]", "Counts what SINTER returns."},
		{"sscan", -3, ReadOnly, oneKey, scanMembers(layout.SetKind), "key " + scanSyntax, "Walks over the members."},
	}},
	{"sorted-set", []row{
		{"zadd", -4, Write, oneKey, zadd, "key [NX|XX] [GT|LT] [CH] [INCR] score member [score member ...]", "Adds members or changes their scores."},
		{"zincrby", 4, Write, oneKey, zincrby, "key increment member", "Adds to a member's score."},
		{"zrem", -3, Write | Frees, oneKey, removeMembers(layout.ZsetKind), "key member [member ...]", "Removes members."},
		{"zcard", 2, ReadOnly, oneKey, length(layout.ZsetKind), "key", "Counts the members."},
		{"zscore", 3, ReadOnly, oneKey, zscore, "key member", "Returns a member's score."},
		{"zmscore", -3, ReadOnly, oneKey, zmscore, "key member [member ...]", "Returns several members' scores."},
		{"zrank", -3, ReadOnly, oneKey, zrank(layout.Ascending), "key member [WITHSCORE]", "Returns a member's rank, lowest score first."},
		{"zrevrank", -3, ReadOnly, oneKey, zrank(layout.Descending), "key member [WITHSCORE]", "Returns a member's rank, highest score first."},
		{"zcount", 4, ReadOnly, oneKey, zcount(byScore), "key min max", "Counts the members in a range of scores."},
		{"zlexcount", 4, ReadOnly, oneKey, zcount(byName), "key min max", "Counts the members in a range of names."},
		{"zrange", -4, ReadOnly, oneKey, zrange, "key start stop [BYSCORE|BYLEX] [REV]" + limitOption + " [WITHSCORES]", "Returns a range of members."},
		{"zrangestore", -5, Write, twoKeys, zrangestore, "destination source start stop [BYSCORE|BYLEX] [REV]" + limitOption, "Stores a range of members."},
		{"zrevrange", -4, ReadOnly, oneKey, zrangeBy(byRank, layout.Descending), "key start stop [WITHSCORES]", "Older form of ZRANGE REV."},
		{"zrangebyscore", -4, ReadOnly, oneKey, zrangeBy(byScore, layout.Ascending), "key min max [WITHSCORES]" + limitOption, "Older form of ZRANGE BYSCORE."},
		{"zrevrangebyscore", -4, ReadOnly, oneKey, zrangeBy(byScore, layout.Descending), "key max min [WITHSCORES]" + limitOption, "Older form of ZRANGE BYSCORE REV."},
		{"zrangebylex", -4, ReadOnly, oneKey, zrangeBy(byName, layout.Ascending), "key min max" + limitOption, "Older form of ZRANGE BYLEX."},
		{"zrevrangebylex", -4, ReadOnly, oneKey, zrangeBy(byName, layout.Descending), "key max min" + limitOption, "Older form of ZRANGE BYLEX REV."},
		{"zremrangebyrank", 4, Write | Frees, oneKey, zremrange(byRank), "key start stop", "Removes a range of ranks."},
		{"zremrangebyscore", 4, Write | Frees, oneKey, zremrange(byScore), "key min max", "Removes a range of scores."},
		{"zremrangebylex", 4, Write | Frees, oneKey, zremrange(byName), "key min max", "Removes a range of names."},
		{"zpopmin", -2, Write | Frees | Returns, oneKey, zpop(layout.Ascending), "key [count]", "Takes the members with the lowest scores."},
		{"zpopmax", -2, Write | Frees | Returns, oneKey, zpop(layout.Descending), "key [count]", "Takes the members with the highest scores."},
		{"zmpop", -4, Write | Frees | Returns, countedKeys, zmpop, "numkeys key [key ...] MIN|MAX [COUNT count]", "Takes members from the first sorted set that has any."},
		{"bzpopmin", -3, blockingWrite | Frees, allButLast, blockingPop(layout.ZsetKind, layout.Ascending), "key [key ...] timeout", "Takes the lowest member of the first sorted set that has one, or waits for it."},
		{"bzpopmax", -3, blockingWrite | Frees, allButLast, blockingPop(layout.ZsetKind, layout.Descending), "key [key ...] timeout", "Takes the highest member of the first sorted set that has one, or waits for it."},
		{"bzmpop", -5, blockingWrite | Frees, countedSecond, blockingMultiPop(zmpop), "timeout numkeys key [key ...] MIN|MAX [COUNT count]", "ZMPOP that waits."},
		{"zrandmember", -2, ReadOnly, oneKey, randomMembers(layout.ZsetKind), "key [count [WITHSCORES]]", "Returns random members."},
		{"zinter", -3, ReadOnly, countedKeys, combineSorted(intersection), combineOptions + " [WITHSCORES]", "Returns the members common to all the keys."},
		{"zunion", -3, ReadOnly, countedKeys, combineSorted(union), combineOptions + " [WITHSCORES]", "Returns the members of any of the keys."},
		{"zdiff", -3, ReadOnly, countedKeys, combineSorted(difference), "numkeys key [key ...] [WITHSCORES]", "Returns the members of only the first key."},
		{"zinterstore", -4, Write, targetAndCounted, storeSorted(intersection), "destination " + combineOptions, "Stores what ZINTER returns."},
		{"zunionstore", -4, Write, targetAndCounted, storeSorted(union), "destination " + combineOptions, "Stores what ZUNION returns."},
		{"zdiffstore", -4, Write, targetAndCounted, storeSorted(difference), "destination numkeys key [key ...]", "Stores what ZDIFF returns."},
		{"zintercard", -3, ReadOnly, countedKeys, zintercard, "numkeys key [key ...] [LIMIT limit]", "Counts what ZINTER returns."},
		{"zscan", -3, ReadOnly, oneKey, scanMembers(layout.ZsetKind), "key " + scanSyntax + " [NOSCORES]", "Walks over the members."},
	}},
	{"stream", []row{
		{"xadd", -5, Write, oneKey, xadd, "key [NOMKSTREAM] [" + trimOptions + "] *|id field value [field value ...]", "Appends an entry."},
		{"xlen", 2, ReadOnly | NotPlain, oneKey, xlen, "key", "Counts the entries."},
		{"xrange", -4, ReadOnly | NotPlain, oneKey, xrange(layout.Ascending), "key start end [COUNT count]", "Returns a range of entries."},
		{"xrevrange", -4, ReadOnly | NotPlain, oneKey, xrange(layout.Descending), "key end start [COUNT count]", "Returns a range of entries, newest first."},
		{"xdel", -3, Write | Frees, oneKey, xdel, "key id [id ...]", "Removes entries."},
		{"xtrim", -4, Write | Frees, oneKey, xtrim, "key " + trimOptions, "Removes the oldest entries."},
		{"xsetid", -3, Write, oneKey, xsetid, "key id [ENTRIESADDED count] [MAXDELETEDID id]", "Sets the last ID."},
		{"xread", -4, ReadOnly | Blocks, afterStreams, xread, "[COUNT count] [BLOCK milliseconds] STREAMS key [key ...] id [id ...]", "Returns the entries after an ID, or waits for some."},
		{"xreadgroup", -7, blockingWrite, afterStreams, xread, "GROUP group consumer [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key [key ...] id [id ...]", "Gives a consumer new entries, or waits for some, or returns its pending ones."},
		{"xack", -4, Write | Frees, oneKey, xack, "key group id [id ...]", "Acknowledges pending entries."},
		{"xpending", -3, ReadOnly | NotPlain, oneKey, xpending, "key group [[IDLE milliseconds] start end count [consumer]]", "Describes pending entries."},
		{"xclaim", -6, Write | Returns, oneKey, xclaim, "key group consumer min-idle-time id [id ...] [IDLE milliseconds] [TIME unix-milliseconds] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]", "Gives pending entries to another consumer."},
		{"xautoclaim", -6, Write | Returns, oneKey, xautoclaim, "key group consumer min-idle-time start [COUNT count] [JUSTID]", "Finds idle pending entries, and claims them."},
		{"xgroup", -2, Write, secondWord, xgroup, "CREATE|SETID|DESTROY|CREATECONSUMER|DELCONSUMER key group [id|$|consumer] [MKSTREAM] [RESUME] [ENTRIESREAD count]", "Manages consumer groups."},
		{"xinfo", -2, ReadOnly, secondWord, xinfo, "STREAM|GROUPS|CONSUMERS key [group] [FULL [COUNT count]]", "Describes a stream, its groups or a group's consumers."},
	}},
	{"pubsub", []row{
		{"publish", 3, publishes, oneKey, publish(false), "channel message", "Sends a message to the channel's subscribers [in every region](../using/pubsub.md)."},
		{"spublish", 3, publishes, oneKey, publish(true), "channel message", "PUBLISH for those who have used SSUBSCRIBE."},
		{"subscribe", -2, subscribes, noKeys, nil, "channel [channel ...]", "Has the connection get the channels' messages."},
		{"psubscribe", -2, subscribes, noKeys, nil, "pattern [pattern ...]", "SUBSCRIBE for the channels that match."},
		{"ssubscribe", -2, subscribes, noKeys, nil, "channel [channel ...]", "SUBSCRIBE for SPUBLISH's messages."},
		{"unsubscribe", -1, Connection, noKeys, nil, "[channel ...]", "Undoes SUBSCRIBE."},
		{"punsubscribe", -1, Connection, noKeys, nil, "[pattern ...]", "Undoes PSUBSCRIBE."},
		{"sunsubscribe", -1, Connection, noKeys, nil, "[channel ...]", "Undoes SSUBSCRIBE."},
		{"pubsub", -2, Connection | ReadOnly, noKeys, nil, "CHANNELS|SHARDCHANNELS [pattern] | NUMSUB|SHARDNUMSUB [channel ...] | NUMPAT", "Describes this node's subscriptions."},
	}},
	{"scripting", []row{
		{"eval", -3, Scripted | Write | Frees | Returns, afterScript, eval, "script" + scriptOptions, "Runs a Lua script in one partition, as one write."},
		{"evalsha", -3, Scripted | Write | Frees | Returns, afterScript, evalSHA, "sha1" + scriptOptions, "Runs a script that this node has seen."},
		{"eval_ro", -3, Scripted | ReadOnly, afterScript, eval, "script" + scriptOptions, "Runs a script that only reads, in the local region."},
		{"evalsha_ro", -3, Scripted | ReadOnly, afterScript, evalSHA, "sha1" + scriptOptions, "EVAL_RO for a script that this node has seen."},
		{"script", -2, Connection, noKeys, nil, "LOAD|EXISTS|SHOW|FLUSH|KILL [arg ...]", "Manages this node's scripts."},
	}},
	{"transactions", []row{
		{"multi", 1, Connection, noKeys, nil, "", "Starts a transaction, which is atomic within a partition."},
		{"exec", 1, Connection, noKeys, nil, "", "Runs the transaction."},
		{"discard", 1, Connection, noKeys, nil, "", "Abandons the transaction."},
		{"watch", -2, Connection | ReadOnly, allKeys, nil, "key [key ...]", "Makes the next transaction depend on keys being unchanged."},
		{"unwatch", 1, Connection, noKeys, unwatch, "", "Forgets the watched keys."},
	}},
	{"connection", []row{
		{"hello", -1, Connection, noKeys, nil, "[2|3 [AUTH username password] [SETNAME name]]", "Chooses the protocol and describes the server."},
		{"auth", -2, Connection, noKeys, nil, "[username] password", "Signs in."},
		{"ping", -1, Connection, noKeys, ping, "[message]", "Answers PONG, or the message."},
		{"echo", 2, Connection, noKeys, echo, "message", "Answers the message."},
		{"select", 2, Connection, noKeys, nil, "0", "Accepts database 0, the only one."},
		{"client", -2, Connection, noKeys, nil, "subcommand [arg ...]", "Names and describes connections."},
		{"readonly", 1, Connection, noKeys, nil, "", "Accepted, for cluster clients. Reads are served by the local region already, [while its copy will do](promises.md#4-reads-are-at-most-2-seconds-stale)."},
		{"readwrite", 1, Connection, noKeys, nil, "", "Undoes READONLY."},
		{"reset", 1, Connection, noKeys, nil, "", "Returns the connection to its first state."},
		{"quit", -1, Connection, noKeys, nil, "", "Closes the connection."},
	}},
	{"server", []row{
		{"cluster", -2, Connection, noKeys, nil, "subcommand [arg ...]", "Describes the nodes of the caller's region."},
		{"command", -1, Connection, noKeys, nil, "[subcommand [arg ...]]", "Describes commands."},
		{"config", -2, Connection, noKeys, nil, "GET parameter [parameter ...]", "Reports the settings that stock tools ask about."},
		{"dbsize", 1, Connection | ReadOnly, noKeys, nil, "", "Counts the keys of the database, from any node."},
		{"flushall", -1, Connection | Admin | Write, noKeys, nil, "[ASYNC|SYNC]", "Deletes every key, [only under `homestead dev`](../using/dev.md#running-your-tests)."},
		{"flushdb", -1, Connection | Admin | Write, noKeys, nil, "[ASYNC|SYNC]", "Same as FLUSHALL."},
		{"keys", 2, Connection | Admin | ReadOnly, noKeys, nil, "pattern", "Lists the keys that match, only under `homestead dev`."},
		{"info", -1, Connection, noKeys, nil, "[section ...]", "Describes the server."},
		{"slowlog", -2, Connection | Admin, noKeys, nil, "GET [count] | LEN | RESET", "Lists this node's latest slow requests."},
		{"time", 1, Connection, noKeys, nil, "", "Returns the server's clock."},
	}},
}

// unsupportedTable lists the Valkey commands that Homestead lacks.
var unsupportedTable = []struct{ what, names string }{
	{"Functions, apart from [Homestead's own](../using/clients.md#settings-for-each-client)", "fcall fcall_ro function"},
	{"Waiting for replicas", "wait waitaof"},
	{"Bitmaps and HyperLogLog", "bitcount bitfield bitfield_ro bitop bitpos getbit setbit pfadd pfcount pfdebug pfmerge pfselftest"},
	{"Geospatial indexes", "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore"},
	{"Whole databases", "clusterscan move randomkey swapdb"},
	{"Other data commands", "lcs migrate msetex sort sort_ro"},
	{"Running a Valkey server", "acl asking bgrewriteaof bgsave commandlog debug failover lastsave latency lolwut module monitor psync replconf replicaof role save shutdown slaveof sync"},
}
