package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strconv"
	"strings"
)

const (
	// format is the version of the folder's layout. Each file names it in its first line.
	format = 1
	header = "tidepool format %d crc32 %08x\n"
	// maxFileBytes keeps a damaged file from exhausting a router's memory.
	maxFileBytes = 2 << 20
)

func encode(value any) ([]byte, error) {
	body, err := marshal(value)
	if err != nil {
		return nil, err
	}
	raw := append(headerOf(body), body...)
	if len(raw) > maxFileBytes {
		return nil, fmt.Errorf("it is over %d bytes", maxFileBytes)
	}
	return raw, nil
}

// marshal gives one line of JSON. Escapes for HTML would make a revision up to six times as large.
func marshal(value any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return body.Bytes(), err
}

// check says what is wrong with these bytes for such a file.
func (f File) check(raw []byte) error {
	switch {
	case f == Token:
		_, err := parseToken(raw)
		return err
	case f == PrivacyChosen, f == SpareRecord && len(raw) == 0:
		return nil
	case f.isLog() && replay(raw).body != nil:
		if replay(raw).hasLostLines() {
			return errors.New("a line's checksum is wrong")
		}
		return nil
	}
	return decode(raw, new(json.RawMessage))
}

func parseHeader(line []byte) (version int, sum uint32, ok bool) {
	rest, named := strings.CutPrefix(string(line), "tidepool format ") // fmt.Sscanf would take 30 KB on MIPS
	versionText, sumText, _ := strings.Cut(rest, " crc32 ")
	version, versionErr := strconv.Atoi(versionText)
	wide, sumErr := strconv.ParseUint(sumText, 16, 32)
	return version, uint32(wide), named && versionErr == nil && sumErr == nil
}

func decode(raw []byte, value any) error {
	line, body, _ := bytes.Cut(raw, []byte("\n"))
	switch version, sum, ok := parseHeader(line); {
	case !ok:
		return errors.New("it has no header")
	case version != format:
		return fmt.Errorf("it is in format %d and this program reads format %d", version, format)
	case sum != crc32.ChecksumIEEE(body):
		return errors.New("its checksum is wrong")
	}
	return json.Unmarshal(body, value)
}

// readFile reads up to maxFileBytes; a longer file then fails its checksum.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}
