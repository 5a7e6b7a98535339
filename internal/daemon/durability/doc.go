// Package durability holds only tests. They put the built program on a failing disk, and check that what it confirmed lasts.
package durability
