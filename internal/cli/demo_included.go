//go:build !nodemo

package cli

const hasDemo = true
