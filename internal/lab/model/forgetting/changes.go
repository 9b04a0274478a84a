package forgetting

// copy stops a member that is on its own folder, and puts a copy of that in the other's place.
func (s step) copy(i name) {
	m := &s.members[i]
	if m.standIn {
		return
	}
	s.stop(i)
	m.shelf = m.folder
	m.shelf.standIn = true
	if s := s; s.left.Clones > 0 {
		s.left.Clones--
		s.add("%v's folder is cloned", i)
	}
	if s := s; s.left.Exports > 0 {
		s.left.Exports--
		s.members[i].shelf.foreign = true
		s.add("%v's folder is cloned onto another machine", i)
	}
	if s.left.Moves > 0 {
		s.left.Moves--
		s.swapped |= 1 << i
		m.standIn, m.shelf.standIn, m.copied = true, false, true
		s.add("%v moves onto a copy", i)
	}
}

// halve starts a member with its own log, which has its memory, and its other folder's store. The other way round is the same, after a swap.
func (s step) halve(i name) {
	if m := &s.members[i]; s.left.Halves > 0 {
		s.left.Halves--
		s.stop(i)
		if m.down = s.Labels; !m.down {
			m.log = m.shelf.log
		}
		s.add("%v starts with its other folder's store", i)
	}
}

// replace has a new node catch up with the two others, and take a member's place. Nothing that was known of that one counts for it.
func (s step) replace(i name) {
	s.stop(i)
	if s.left.Replacements == 0 || s.count(serving) < size-1 || s.best(serving).writes < s.acknowledged {
		return
	}
	s.left.Replacements--
	s.members[i], s.renewals[i] = member{shelf: folder{forgot: true, standIn: true}}, 0
	for j := range s.members {
		s.members[j].sightings[i], s.members[j].shelf.sightings[i] = stint{}, stint{}
	}
	s.hear(i, size)
	s.regain(i, s.best(serving))
	s.add("a new node takes %v's place", i)
}
