package api

import (
	"bytes"
	"embed"
	"net/http"
	"path"
)

// The page is static and draws itself from the JSON API, so the router needs
// no template engine and users' text never passes through HTML.
//
//go:embed page openapi.yaml
var files embed.FS

// gzipMagic marks the scripts and styles that packaging/binary.sh has compressed. Every browser takes them as they are.
const gzipMagic = "\x1f\x8b"

var contentTypes = map[string]string{".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".svg": "image/svg+xml"}

func pageRoutes() []route {
	routes := []route{{http.MethodGet, "/{$}", anyone, file("page/index.html", "text/html; charset=utf-8")}}
	entries, _ := files.ReadDir("page") // embedded, so it is there
	for _, entry := range entries {
		if name := "page/" + entry.Name(); contentTypes[path.Ext(name)] != "" {
			routes = append(routes, route{http.MethodGet, "/" + name, anyone, file(name, contentTypes[path.Ext(name)])})
		}
	}
	return routes
}

func file(name, contentType string) endpoint {
	return func(*http.Request, []byte) (reply, error) {
		body, err := files.ReadFile(name)
		header := map[string]string{"Content-Security-Policy": contentPolicy}
		if bytes.HasPrefix(body, []byte(gzipMagic)) {
			header["Content-Encoding"] = "gzip"
		}
		return reply{code: http.StatusOK, contentType: contentType, body: body, header: header}, err
	}
}
