package scope

// List has the falls, oldest first.
func (f Falls) List() []Size { return f.list() }

// Sizes are those that the recent most is worked out from, less their polite leaves.
func (m Memory) Sizes() (sizes []Size) {
	b := m.books()
	for _, k := range b.Sizes {
		sizes = append(sizes, Size{min(k.Routers-min(k.Routers, k.Unnamed+b.named(k)), k.had()), k.Epoch})
	}
	return sizes
}
