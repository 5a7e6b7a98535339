package api

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"strconv"
	"strings"
)

// compressFrom takes a second at 512 kbit/s. A shorter reply is not worth the compressor's megabyte of a router's memory.
const compressFrom = 64 << 10

// compressed gzips an endpoint's long replies for a client that takes that. Inside costly, only one compressor runs at a time.
func compressed(serve endpoint) endpoint {
	return func(r *http.Request, body []byte) (reply, error) {
		out, err := serve(r, body)
		if err != nil || len(out.body)+len(out.tail) < compressFrom || !takesGzip(r) {
			return out, err
		}
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		if err := out.writeBody(packer); err != nil {
			return reply{}, err
		}
		err = packer.Close()
		return reply{code: out.code, contentType: out.contentType, body: packed.Bytes(), header: map[string]string{"Content-Encoding": "gzip"}}, err
	}
}

func takesGzip(r *http.Request) bool {
	accepted := strings.ToLower(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""))
	for coding := range strings.SplitSeq(accepted, ",") {
		if name, weight, weighted := strings.Cut(coding, ";q="); name == "gzip" {
			q, _ := strconv.ParseFloat(weight, 64) // 0 if malformed
			return !weighted || q > 0
		}
	}
	return false
}
