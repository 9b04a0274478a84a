-- The prelude builds the sandbox, once for each interpreter. Scripts never see the real globals or
-- libraries, only empty tables that read through to them. Nothing here keeps what a script gave it.
-- luacheck: std lua51, globals string table math, read globals gcinfo
local go, redis, cjson, bit, struct, c_math = ...

local error, next, rawget, select, tonumber, type, unpack = error, next, rawget, select, tonumber, type, unpack
local tick, reserve, before_match = go.tick, go.reserve, go.before_match
local pull, pull_flat, push, push_pair, pop = go.pull, go.pull_flat, go.push, go.push_pair, go.pop
local put, put_as = go.put, go.put_as

local globals = {}

-- Read-only views

local viewed = {}

local function refuse()
  error("Attempt to modify a readonly table", 2)
end

local function view(t)
  local v, shown = {}, {}
  viewed[v], viewed[shown] = t, {}
  setmetatable(shown, { __newindex = refuse, __metatable = false })
  return setmetatable(v, { __index = t, __newindex = refuse, __metatable = shown })
end

-- unless_viewed guards a function that would change its first argument without a metamethod.
local function unless_viewed(change)
  return function(...)
    if viewed[(...)] then
      refuse()
    end
    return change(...)
  end
end

local sandbox = view(globals)
local of_strings = getmetatable("")
of_strings.__metatable = view({ __index = view(string) })

local harmless = "assert error getmetatable ipairs next rawequal select tostring type unpack xpcall"
for name in (harmless .. " _VERSION"):gmatch("%S+") do
  globals[name] = _G[name]
end
globals.rawset, globals.setmetatable = unless_viewed(rawset), unless_viewed(setmetatable)

function globals.rawget(t, ...)
  return rawget(viewed[t] or t, ...)
end

function globals.pairs(...)
  local t = viewed[(...)]
  if not t then
    return pairs(...)
  end
  return function(_, key)
    return next(t, key)
  end
end

-- Tables to and from Go

local function build(scalar, length, fields)
  if not length then
    return scalar
  elseif not fields then
    return { pull_flat(length) }
  end
  local t = {}
  for i = 1, length do
    t[i] = build(pull())
  end
  for _ = 1, fields do
    local key = build(pull())
    t[key] = build(pull())
  end
  return t
end

local function walk(value)
  if push(value) then
    for key, element in next, value do
      if not push_pair(key, element) then
        walk(key)
        walk(element)
      end
    end
    pop()
  end
end

-- Functions that could take any time or memory

local function size(text)
  return type(text) == "string" and #text or 32
end

local rep, format, gsub = string.rep, string.format, string.gsub
local concat, insert, sort = table.concat, table.insert, table.sort

function string.rep(...)
  local text, count = ...
  reserve((size(text) + 0.01) * (tonumber(count or 0) or 0))
  return rep(...)
end

function string.format(...)
  return format(go.before_format(...))
end

-- These also fill in positions that are nil, which the interpreter takes only if they are left out.
local find, match, gmatch, sub, byte = string.find, string.match, string.gmatch, string.sub, string.byte

function string.find(text, pattern, from, plain)
  if plain then
    reserve(size(text))
  else
    before_match(text, pattern)
  end
  return find(text, pattern, from or 1, plain)
end

function string.match(text, pattern, from)
  before_match(text, pattern)
  return match(text, pattern, from or 1)
end

function string.sub(text, from, to)
  tick()
  return sub(text, from, to or -1)
end

function string.byte(text, from, to)
  return byte(text, from or 1, to or from or 1)
end

function string.gmatch(...)
  before_match(...)
  return gmatch(...)
end
string.gfind = string.gmatch

function string.gsub(text, pattern, replacement, most)
  before_match(text, pattern)
  local kind, bytes = type(replacement), size(text)
  most = most or bytes + 1
  if kind == "function" or kind == "table" then
    local given = replacement
    replacement = function(...)
      local result
      if kind == "table" then
        result = given[(...)]
      else
        result = given(...)
      end
      bytes = bytes + (result and size(result) or 0)
      reserve(bytes)
      return result
    end
  elseif kind == "string" or kind == "number" then
    local matches, references = bytes + 1, 0
    if matches * size(replacement) > 4096 then -- worth counting
      matches, references = select(2, gsub(text, pattern, "", most)), select(2, gsub(replacement, "%%%d", ""))
    end
    reserve(bytes * (1 + references) + matches * size(replacement))
  end
  return gsub(text, pattern, replacement, most)
end

for _, name in ipairs({ "lower", "upper", "reverse" }) do
  local convert = string[name]
  string[name] = function(...)
    reserve(size((...)))
    return convert(...)
  end
end

function table.concat(...)
  local t, separator, first, last = ...
  if type(t) == "table" then
    local bytes, between = 0, size(separator or "")
    first, last = go.index(first or 1), go.index(last or #t)
    for i = first, last do
      local element = rawget(t, i)
      if element == nil then
        break
      end
      bytes = bytes + size(element) + between
    end
    reserve(bytes)
    return concat(t, separator, first, last)
  end
  return concat(...)
end

table.insert = unless_viewed(insert)

local function less(a, b)
  tick()
  return a < b
end

function table.sort(t, order)
  if order == nil and type(t) == "table" and (#t > 64 or type(t[1]) == "string") then
    order = less
  end
  return sort(t, order)
end

local char = string.char

function string.char(...)
  go.weigh(...)
  return char(...)
end

-- Numbers

math.random, math.randomseed = go.random, go.randomseed
for name in gmatch("cosh deg fmod frexp ldexp mod rad sinh tanh", "%S+") do
  local own = math[name]
  math[name] = own and function(...)
    return own(go.numbers(...))
  end
end
for name, replacement in pairs(c_math) do
  math[name] = replacement
end

function globals.tonumber(...)
  return tonumber(...) or go.tonumber(...)
end

-- The interpreter's operators take only the numerals that its own tonumber does, and so no infinite score.
for event, operate in pairs({
  __add = function(a, b) return a + b end,
  __sub = function(a, b) return a - b end,
  __mul = function(a, b) return a * b end,
  __div = function(a, b) return a / b end,
  __mod = function(a, b) return a % b end,
  __unm = function(a) return -a end,
  __pow = math.pow,
}) do
  of_strings[event] = function(a, b)
    local x, y = go.tonumber(a), go.tonumber(b)
    if x and y then
      return (operate(x, y))
    end
    local methods = type(b) == "table" and getmetatable(b)
    if type(methods) == "table" and rawget(methods, event) then
      return (methods[event](a, b))
    end
    error("attempt to perform arithmetic on a " .. (x and type(b) or type(a)) .. " value")
  end
end

local as_base = {
  __pow = function(box, exponent)
    if tonumber(exponent) then
      return (math.pow(box[1], exponent))
    end
    return box[1] ^ exponent
  end,
}

local as_prefix = {
  __concat = function(box, rest)
    reserve(#box[1] + size(rest))
    return box[1] .. rest
  end,
}

-- left boxes the left operand of a power or a concatenation, if the operator is not to be the interpreter's own.
-- With neither operator, it converts a bound of a loop.
local function left(_, value, power)
  if power == nil then
    return type(value) == "string" and go.tonumber(value) or value
  elseif power then
    return tonumber(value) and setmetatable({ value }, as_base) or value
  end
  return size(value) > 65536 and setmetatable({ value }, as_prefix) or value
end

-- The collector's settings would outlive the script.
function globals.collectgarbage(option)
  return option == "count" and gcinfo() or 0
end
globals.gcinfo = gcinfo

-- Loading code

local function second(_, operand)
  tick()
  return operand
end
local pass = setmetatable({ 0 }, { __concat = second, __pow = second, __call = left })

local function prepare(chunk)
  return setfenv(chunk, sandbox)(tick, pass)
end

function globals.loadstring(source, name)
  name = name or source
  local chunk, problem = go.compile(source, name)
  if not chunk then
    return nil, problem
  end
  return prepare(chunk)
end

function globals.load(read, name)
  local pieces = {}
  for piece in read do
    tick()
    if piece == "" then
      break
    end
    pieces[#pieces + 1] = piece
  end
  return globals.loadstring(table.concat(pieces), name or "=(load)")
end

-- Commands

local call = go.call

function redis.call(...)
  local scalar, length, detail = call(...)
  if length then
    return build(scalar, length, detail)
  elseif detail then
    error({ err = detail })
  end
  return scalar
end

function redis.pcall(...)
  local scalar, length, detail = call(...)
  if detail and not length then
    return { err = detail }
  end
  return build(scalar, length, detail)
end

local function reply_maker(field, convert)
  return function(...)
    if select("#", ...) ~= 1 or type((...)) ~= "string" then
      return { err = "ERR wrong number or type of arguments" }
    end
    return { [field] = convert(...) }
  end
end
redis.error_reply, redis.status_reply = reply_maker("err", go.error_text), reply_maker("ok", tostring)

redis.LOG_DEBUG, redis.LOG_VERBOSE, redis.LOG_NOTICE, redis.LOG_WARNING = 0, 1, 2, 3
redis.REPL_NONE, redis.REPL_AOF, redis.REPL_SLAVE, redis.REPL_REPLICA, redis.REPL_ALL = 0, 1, 2, 2, 3
redis.REDIS_VERSION, redis.REDIS_VERSION_NUM = "7.2.4", 0x070204

-- pcall gives a command's error as a string, which is what scripts have always had.
local function caught(ok, ...)
  if ok then
    return true, ...
  end
  local problem = ...
  if type(problem) == "table" and type(rawget(problem, "err")) == "string" then
    return false, problem.err
  end
  return false, type(problem) == "string" and go.blame(problem) or problem
end

function globals.pcall(...)
  return caught(pcall(...))
end

-- Encodings

cjson.null = newproxy()

function cjson.encode(...)
  go.json_begin(...)
  walk((...))
  return (go.json_encode())
end

function cjson.decode(...)
  return (build(go.json_decode(...)))
end

cjson._NAME, cjson._VERSION = "cjson", "2.1.0"

-- A copy's settings are in force only while one of its functions runs.
function cjson.new()
  local copy, settings = {}, nil
  local function leave(others, ok, ...)
    settings = go.json_swap(others)
    if not ok then
      error((...), 0)
    end
    return ...
  end
  for name, member in next, cjson do
    copy[name] = type(member) ~= "function" and member or function(...)
      return leave(go.json_swap(settings), pcall(member, ...))
    end
  end
  return copy
end

local cmsgpack = {}

function cmsgpack.pack(...)
  go.msgpack_begin(...)
  local values = { ... }
  for i = 1, select("#", ...) do
    walk(values[i])
  end
  return (go.msgpack_encode())
end

for _, name in ipairs({ "unpack", "unpack_one", "unpack_limit" }) do
  local decode = go["msgpack_" .. name]
  cmsgpack[name] = function(...)
    local scalar, length, fields = decode(...)
    return unpack(build(scalar, length, fields), 1, length)
  end
end

-- Running a script

local function field(t, name, kind)
  local value = rawget(t, name)
  return type(value) == kind and value
end

local function count(t)
  local n = 0
  for _ in next, t do
    n = n + 1
  end
  return n
end

-- reply_special handles the tables that stand for something other than an array.
local function reply_special(t, reply, depth)
  local verbatim, map, set = field(t, "verbatim_string", "table"), field(t, "map", "table"), field(t, "set", "table")
  if field(t, "err", "string") then
    put_as("-", t.err)
  elseif field(t, "ok", "string") then
    put_as("+", t.ok)
  elseif field(t, "double", "number") then
    put_as(",", t.double)
  elseif field(t, "big_number", "string") then
    put_as("(", t.big_number)
  elseif verbatim and field(verbatim, "format", "string") and field(verbatim, "string", "string") then
    put_as("=", verbatim.string, verbatim.format)
  elseif map or set then
    put_as(map and "%" or "~", count(map or set))
    for key, value in next, map or set do
      reply(key, depth)
      if map then
        reply(value, depth)
      end
    end
  else
    return false
  end
  return true
end

local function reply(value, depth)
  if type(value) ~= "table" then
    return put(value)
  elseif depth == 1000 then
    return put_as("-", "ERR reached lua stack limit")
  end
  local n = 0
  for i in ipairs(value) do
    n = i
  end
  tick()
  if n <= 8 and count(value) == n or not reply_special(value, reply, depth + 1) then
    put_as("*", n)
    local i = 1
    while i <= n do
      if type(value[i]) == "table" then
        reply(value[i], depth + 1)
        i = i + 1
      else
        i = i + put(unpack(value, i, n - i > 32 and i + 32 or n))
      end
    end
  end
end

local function describe(problem)
  if type(problem) == "table" then
    problem = field(problem, "err", "string") or "ERR unknown error"
  elseif type(problem) ~= "string" or find(problem, "ERR ", 1, true) ~= 1 then
    problem = "ERR " .. tostring(problem)
  end
  return (go.describe(problem))
end

local function run(script)
  globals.KEYS = build(pull())
  globals.ARGV = build(pull())
  local ok, result = xpcall(script, describe)
  globals.KEYS, globals.ARGV = nil, nil
  if ok then
    reply(result, 0)
  else
    put_as("-", result)
  end
end

for name, library in pairs({
  string = string, table = table, math = math, coroutine = coroutine, os = { clock = go.clock },
  redis = redis, cjson = cjson, cmsgpack = cmsgpack, bit = bit, struct = struct,
}) do
  globals[name] = view(library)
end
globals.server, globals._G = globals.redis, sandbox
setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})

return run, prepare, cjson.null, pass
