version: "2"

linters:
  default: standard
  enable:
    - depguard
    - forbidigo
    - revive
  # The core has no goroutine, socket, clock or chance of its own, so that a simulation
  # can replay it. TestTheCoreIsSequential looks for the statements that no linter names.
  settings:
    depguard:
      rules:
        core:
          files: ["**/internal/core/**", "!$test"]
          deny:
            - { pkg: net, desc: the core sends through its Env }
            - { pkg: os, desc: the core is given its disk }
            - { pkg: syscall, desc: the core makes no system call }
            - { pkg: golang.org/x/sys, desc: the core makes no system call }
            - { pkg: context, desc: the core has no goroutines to cancel }
            - { pkg: golang.org/x/sync, desc: the core works in the background through its Env }
            - { pkg: crypto/rand, desc: the core draws from its Env }
            - { pkg: github.com/homestead-db/homestead/internal/sys/poll, desc: the node drives the core }
            - { pkg: github.com/homestead-db/homestead/internal/sys/alarm, desc: the node drives the core }
            - { pkg: github.com/homestead-db/homestead/internal/node, desc: the node drives the core }
        below-core:
          files: ["**/internal/data/**", "**/internal/base/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/core, desc: it builds on this folder }
        below-restores:
          files: ["**/internal/data/feeds/**", "**/internal/data/sends/**", "**/internal/data/engine/**", "**/internal/data/layout/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/data/restores, desc: it builds on this package }
            - { pkg: github.com/homestead-db/homestead/internal/data/command, desc: it builds on this package }
        below-command:
          files: ["**/internal/data/restores/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/data/command, desc: it builds on this package }
        below-feeds-and-sends:
          files: ["**/internal/data/feeds/**", "**/internal/data/sends/**", "**/internal/data/engine/**", "**/internal/data/layout/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/data/feeds, desc: it builds on the engine and only restores and commands build on it }
            - { pkg: github.com/homestead-db/homestead/internal/data/sends, desc: it builds on the engine and only restores and commands build on it }
        below-engine:
          files: ["**/internal/data/layout/**", "**/internal/data/event/**", "**/internal/data/rdb/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/data/engine, desc: it builds on this package }
        below-redis:
          files: ["**/internal/core/**", "**/internal/data/**", "**/internal/storage/**", "**/internal/base/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/redis, desc: it builds on this folder }
            - { pkg: github.com/homestead-db/homestead/internal/backup, desc: it builds on this folder }
            - { pkg: github.com/homestead-db/homestead/internal/transfer, desc: it builds on this folder }
        below-transfer:
          files: ["**/internal/backup/**", "**/internal/redis/**", "!$test"]
          deny:
            - { pkg: github.com/homestead-db/homestead/internal/transfer, desc: it builds on this folder }
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: the core reads the time from its Env
        - pattern: ^rand\.(N|Int.*|Uint.*|Float.*|Perm|Shuffle|NormFloat64|ExpFloat64)$
          msg: the core draws from its Env
        - pattern: ^(sync\.(WaitGroup|Cond|NewCond)|runtime\.Gosched)$
          msg: the core works in the background through its Env
        - pattern: ^transport\.(New|Transport|Options)$
          msg: the core sends through its Env
  exclusions:
    rules:
      - { linters: [forbidigo], path-except: internal/core/ }
      - { linters: [forbidigo], path: _test\.go }

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
