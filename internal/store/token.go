package store

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"path/filepath"
	"strings"
)

const tokenBytes = 32

// ReadToken returns the token of the node that owns dir.
func ReadToken(dir string) (string, error) {
	raw, err := readFile(filepath.Join(dir, string(Token)))
	if err != nil {
		return "", err
	}
	return parseToken(raw)
}

func parseToken(raw []byte) (string, error) {
	token := strings.TrimSpace(string(raw))
	// A truncated token must not pass: a short one could be guessed.
	if secret, err := hex.DecodeString(token); err != nil || len(secret) != tokenBytes {
		return "", errors.New("the token is not 64 hexadecimal digits")
	}
	return token, nil
}

// LoadToken returns the folder's token, making one if it is absent or damaged, or "" if it is Unread.
// If the disk will not take a new one, that still guards the node and Faults says why nobody can read it.
func (s *Store) LoadToken() (token string) {
	found := s.load(Token, func(raw []byte) (err error) {
		token, err = parseToken(raw)
		return err
	})
	if found == Intact || found == Unread {
		return token
	}
	secret := make([]byte, tokenBytes)
	_, _ = rand.Read(secret) // never fails
	token = hex.EncodeToString(secret)
	keep := s.keep
	if found == Absent {
		keep = s.keepFirst // or a start would take what is confirmed meanwhile for an image's
	}
	keep(Token, []byte(token)) // as bare text, ready for an Authorization header
	return token
}
