// Package faultydisk runs an unchanged program on a folder whose system calls a test can fail, hold up
// or end in a kill, and works out what a power cut would leave of that folder. It needs Linux 5.19.
package faultydisk
