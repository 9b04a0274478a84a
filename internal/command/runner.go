package command

// A Runner runs programs.
type Runner struct{}
