//go:build nodemo

package cli

// hasDemo is false on the routers with the least flash, which lack the memory for a mesh of processes anyway.
const hasDemo = false
