package recovery

// inquire gathers reports from some cells. A report on its way is an inquirer that has yet to act.
func (x *step) inquire(r region) {
	c := &x.from.cells[r]
	if c.status == certain || c.phase == adopting {
		return
	}
	var able regions
	for other := range x.from.regions() {
		if x.CommitFirst && x.from.cells[other].proposed != 0 {
			continue
		}
		if other != r && !c.answered.has(other) && x.from.heeds(other, r) && (!x.PartialIsMute || x.from.cells[other].status != partial) {
			able |= 1 << other
		}
	}
	for some := able; some != 0; some = (some - 1) & able {
		s, _ := x.begin(r)
		for reporter := range s.regions() {
			if some.has(reporter) {
				x.report(reporter, r)
			}
		}
		if reborn := some & c.reborn &^ c.lost; c.phase == sealing && reborn != 0 {
			s.cells[r].attempt = attempt{phase: learning, hasty: c.hasty}
			x.offer("%v hears that %v may have forgotten meanwhile, and starts again", r, reborn)
		} else if x.advance(r) || s.delay() {
			x.offer("%v hears from %v in round %d", r, some, c.phase)
		}
	}
}

// betweenReports reports whether a recovery has a region's first report, and awaits its second.
func (c *cell) betweenReports(r region) bool {
	return c.status != certain && (c.phase == learning && c.answered.has(r) || c.phase == sealing && !c.answered.has(r))
}

// delay spends one, if any is left.
func (s *state) delay() bool {
	s.left.Delays--
	return s.left.Delays+1 != 0
}

// report has a cell obey an inquiry, and answer it.
func (x *step) report(reporter, r region) {
	s := &x.next
	c, other := &s.cells[r], &s.cells[reporter]
	if c.phase == sealing {
		other.promised = max(other.promised, c.seal)
		x.learn(reporter, x.announced(r))
	}
	if !s.heeds(r, reporter) {
		return
	}
	if c.highest = max(c.highest, other.promised); c.phase == sealing {
		s.noteLog(c, reporter)
	} else {
		c.reported.merge(&other.lineages, r)
	}
	if c.tally.add(reporter, other.amnesia); !x.wary(c) || other.status == certain || s.left.Aside {
		c.answered |= 1 << reporter
		c.exposed = c.exposed || x.wary(c) && other.status != certain
		c.shaken = c.shaken || x.Leap && c.phase == learning && other.status != certain
	}
	// v0.2.0 noticed that it had forgotten only by what it had itself sent.
	c.hasty = c.hasty && (other.promised.owner() != r || other.promised <= c.promised) &&
		(s.tree[other.log].epoch.owner() != r || !s.tree.before(c.log, other.log))
}

// announced returns the lineages in a cell's second inquiry.
func (x *step) announced(r region) *lineages {
	c := &x.next.cells[r]
	if x.Unstored && c.lost != 0 {
		return &c.reported
	}
	return &c.lineages
}

// learn commits the other regions' lineages. A declaration lapses if its region has a later root.
func (x *step) learn(r region, news *lineages) {
	c := &x.next.cells[r]
	for other := range x.next.regions() {
		if x.Lapse && c.lost.has(other) && news[other].root > c.lineages[other].root {
			c.lost &^= 1 << other
			c.attempt = attempt{phase: learning}
		}
	}
	c.lineages.merge(news, r)
}

func (x *step) wary(c *cell) bool { return x.PartialIsWary && c.status == partial }

// coversAbsent reports whether a round has heard of as much as the cell's absent member has.
func (s *state) coversAbsent(c *cell) bool {
	behind := s.tree.before(c.log, c.absent.log) && s.tree.before(c.best, c.absent.log)
	return !behind && c.absent.promised <= max(c.promised, c.highest)
}

// advance ends a round, if enough cells have answered it, and reports whether they have.
func (x *step) advance(r region) bool {
	s := &x.next
	c := &s.cells[r]
	awaited := int(s.regions()) - 1 - (c.answered | c.lost).count()
	if x.wary(c) && c.lost != 0 || awaited > 1 || awaited == 1 && !c.hasty {
		return false
	}
	if x.awaitsFolders(r) {
		c.answered, c.tally = c.answered&^c.tally.cells, tally{} // it asks those again
		return false
	}
	if c.exposed && c.phase == sealing && x.Covered && !s.coversAbsent(c) {
		c.attempt = attempt{phase: learning} // as it would once that member had come back, and stood aside again
		return true
	}
	c.promised = max(c.promised, c.highest)
	if c.phase == learning {
		if x.Leap && (c.shaken || c.lost != 0) {
			c.promised, c.vouchable = c.promised.leap(r), c.vouchable && !x.LeapBarsVouch
		} else if c.promised != 0 && c.promised.owner() == r {
			c.promised = c.promised.next(r)
		}
		reported := c.reported
		c.attempt = attempt{phase: sealing, seal: c.promised, reborn: c.reborn, owed: s.held, hasty: c.hasty}
		x.learn(r, &reported)
		if x.Unstored && x.Losses && c.lost != 0 {
			c.reported = c.lineages
			for other := range s.regions() {
				if c.lost.has(other) {
					c.reported[other].losses++
				}
			}
		}
		if c.phase == sealing {
			x.advance(r)
		}
	} else {
		c.lineages.merge(x.announced(r), r) // itself last
		c.attempt = attempt{phase: adopting, best: c.best, source: c.source, owed: c.owed, hasty: c.hasty}
		s.finish(r)
	}
	return true
}

// declare is an operator's order that a recovery go on without a region. The region may
// in truth be running, and may be heard from at any time.
func (x *step) declare(r, lost region) {
	if c := &x.from.cells[r]; x.from.left.Orders == 0 || c.status == certain || c.lost.has(lost) {
		return
	}
	s, c := x.begin(r)
	if x.Unstored && c.lost.count()+2 >= int(s.regions()) {
		return
	}
	s.left.Orders--
	if c.lost |= 1 << lost; x.Losses && !x.Unstored {
		known, reported := c.lineages[lost], c.reported[lost]
		c.lineages[lost] = lineage{max(known.root, reported.root), max(known.losses, reported.losses) + 1}
	}
	c.attempt = attempt{phase: learning, hasty: c.hasty}
	other := &s.cells[lost]
	other.declared, other.absent.declared = true, other.status == partial
	s.condemned &^= 1 << lost
	s.forfeit()
	s.forgetDeclarations()
	x.advance(r)
	x.offer("an operator declares to %v that %v is lost", r, lost)
}

// vouch ends a cell's doubt on an operator's word, once another cell has recorded its generation.
func (x *step) vouch(r, witness region) {
	if x.from.cells[r].vouchable && x.from.cells[witness].status != partial && x.from.heeds(witness, r) && x.from.heeds(r, witness) {
		s, c := x.begin(r)
		s.left.Vouches--
		s.cells[witness].lineages[r] = c.lineages[r]
		c.status, c.absent, c.lost, c.attempt = certain, disk{}, 0, attempt{}
		s.forgetDeclarations()
		x.offer("an operator vouches for %v, and %v records that", r, witness)
	}
}

// dropOrder gives a cell a new leader, which knows of no declaration.
func (x *step) dropOrder(r region) {
	if x.Unstored && x.from.cells[r].lost != 0 {
		s, c := x.begin(r)
		c.lost, c.attempt = 0, attempt{phase: learning}
		s.forgetDeclarations()
		x.offer("%v changes its leader, and forgets the order", r)
	}
}

// forsake erases a cell that is told that its region was declared lost.
func (x *step) forsake(r, teller region) {
	c, losses := &x.from.cells[r], x.from.cells[teller].lineages[r].losses
	if losses <= c.lineages[r].losses || x.from.cells[teller].lineages[teller].losses < c.lineages[teller].losses {
		return
	}
	s, c := x.begin(r)
	empty := disk{lineages: c.lineages, lost: c.lost}
	empty.lineages[r].losses = losses
	c.past, c.forsaken, c.obeyed = 0, c.forsaken|c.past, losses
	c.lineages[r].root++
	s.restart(r, empty, max(c.status, complete), x.SameLosses)
	s.forfeit()
	if c.vouchable = false; s.hiding {
		c.amnesia, c.shelf, c.shelved = bereaved, disk{}, false
	}
	s.erased = s.erased || s.held != x.from.held
	x.offer("%v hears from %v that it was declared lost, and erases its data", r, teller)
}

// forgetDeclarations excuses the return of a region once no other's disk says that it was lost.
// One that was declared lost itself does not count.
func (s *state) forgetDeclarations() {
	for lost := range s.regions() {
		var losses uint8
		pending := s.abandoned.has(lost)
		for r := range s.regions() {
			c := &s.cells[r]
			known := max(c.lineages[lost].losses, c.absent.lineages[lost].losses)
			if r != lost && !c.declared {
				losses = max(losses, known)
			}
			pending = pending || r != lost && (known != 0 || c.reported[lost].losses != 0 || c.lost.has(lost))
		}
		if losses == 0 {
			s.condemned &^= 1 << lost
		}
		if c := &s.cells[lost]; !pending { // the order came to nothing, so the region counts again
			c.declared, c.absent.declared = false, false
		}
	}
}
