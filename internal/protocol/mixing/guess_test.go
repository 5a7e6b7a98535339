package mixing

import "testing"

func TestARouterWithTwoAddressesIsHeardOfOnce(t *testing.T) {
	if heard := (Reach{Answered: 19, Asked: 23, Routers: 11}).heard(10); heard != 0 {
		t.Errorf("10 of 12 take themselves for a minority of %v", heard)
	}
	if heard := (Reach{Answered: 7, Asked: 23, Routers: 11}).heard(4); heard != 12 {
		t.Errorf("4 of 12 take the mesh for %v", heard)
	}
}

func TestFewContactsAreNotScaledUp(t *testing.T) {
	if heard := (Reach{Answered: 4, Asked: 56, Routers: 39}).heard(40); heard > 40 {
		t.Errorf("40 routers, most behind NAT, take the mesh for %v", heard)
	}
}
