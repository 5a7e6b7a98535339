package tidepool

import (
	"context"
	"encoding/json"
	"net/http"
)

// Privacy is the reply to GET /v1/privacy: what leaves this router, and who can see it.
type Privacy struct {
	// Shared holds the values that the router gives to the mesh at present.
	Shared Values `json:"shared"`
	// Withheld names the fields whose values stay on the router.
	Withheld []string `json:"withheld"`
	// Name is shown beside this router's value in a top or bottom list. It is empty unless the member has chosen one.
	Name string `json:"name,omitempty"`
	// Lost is set if the settings were damaged. Everything is then withheld, until the member shares it again.
	Lost     bool `json:"lost,omitempty"`
	MinGroup int  `json:"min_group"`
	// Account says in sentences who can see what is shared.
	Account []string `json:"account"`
}

// PrivacyChange is the body of PATCH /v1/privacy. What it does not mention stays as it is.
type PrivacyChange struct {
	Withhold []string `json:"withhold,omitempty"`
	Share    []string `json:"share,omitempty"`
	// Name points to "" to remove the name.
	Name *string `json:"name,omitempty"`
}

// Privacy returns what leaves the router.
func (c Client) Privacy(ctx context.Context) (Privacy, error) {
	return call[Privacy](ctx, c, http.MethodGet, "/v1/privacy", nil)
}

// ChangePrivacy returns once the change is on disk. It applies to every epoch that ends after it has returned.
// Near an epoch's end the record has left already, so withholding or naming then waits for that end: a 24th of an epoch at most.
func (c Client) ChangePrivacy(ctx context.Context, change PrivacyChange) (Privacy, error) {
	body, err := json.Marshal(change)
	if err != nil {
		return Privacy{}, err
	}
	return write[Privacy](ctx, c, http.MethodPatch, "/v1/privacy", body)
}
