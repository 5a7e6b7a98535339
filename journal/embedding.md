# A node inside another program

**The problem.** Only the HTTP client could be imported, and it had to poll for the next answer, five times a second once one was due.

**Calls.** A `node.Node` embeds the Go client, whose requests go straight to the API's handler. Methods of its own would have saved encoding each reply as JSON, but would have repeated every check of a write and lagged behind each new call.
A loopback port would have needed the token, and have been open to other users. Neither was built, and nothing was timed.

**Waiting.** A listener has 64 places, and a request that is being worked on is never dropped. So 64 waiting clients would have shut out all others for an epoch. A waiting request now counts as an idle one, and is dropped first.
The wait ends when the present answer expires, so that a watcher sees a refusal as soon as a poll would.
