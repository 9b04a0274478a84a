package group

func (idleMachine) SetAside() {}
