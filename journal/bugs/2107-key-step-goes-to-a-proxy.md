# 2107: a key step could go to `HTTP_PROXY`, or to a name's second address

Status: fixed. It also ends what was left of [145](145-key-in-clear.md).

**Found by** a model testing the operator's tools. With an ordinary `http.Client` and the address `:7441`, the mesh key and the token went to the proxy in clear text. The second look-up was found by reading.

**Cause.** The check resolved the address, and the transport then chose its own way: by a second look-up, a proxy, or a redirect.

**Fix.** The client looks the name up once and dials the loopback address that it checked, to which no proxy of the environment applies. The body follows no redirect. A transport that is built to use a proxy for loopback too is still obeyed.

**Test.** `TestAKeyGoesToNoProxyThatTheEnvironmentNames` in the root package, and `TestLoopbackDialsOnlyWhatItChecked` in `plainhttp`.

**Cost.** None.
