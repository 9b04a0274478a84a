package server

const maxPasswordBytes = 1024
