openapi: 3.0.3
info:
  title: Tidepool node
  version: "1"
  description: >-
    The HTTP interface of one router. Replies may gain keys in later versions;
    those listed here keep their meaning. Any path answers 421 to a host name that
    is neither the router's own nor listed by its operator, 400 to a query that cannot
    be decoded or gives a parameter two values, and 431 to headers over 12 KiB.
    Writes are applied in the order of their arrival. One answers 408, and changes nothing, if its client does not
    show that it is still connected, or if a later write has been applied while it lay unread.
    A write with the header `Tidepool-Turn: new` is answered with 428 and a ticket, which then stands for its arrival.
servers:
  - url: /

paths:
  /v1/stats:
    get:
      operationId: getStats
      summary: The newest unexpired answer, or the answer for one recent epoch
      parameters:
        - {$ref: "#/components/parameters/epoch"}
        - name: after
          in: query
          description: Wait for an answer with a later id, until the present one expires, or without one for half an epoch.
          schema: {type: integer, format: int64}
      responses:
        "200":
          description: An answer.
          headers:
            Tidepool-Went-Back:
              description: Only with after, if mesh time has gone back since the node had that epoch. This answer follows it, though its id is lower.
              schema: {type: boolean}
            Tidepool-Age:
              description: Seconds of mesh time since the epoch ended.
              required: true
              schema: {type: number}
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/NotConverged"}

  /v1/ranks:
    get:
      operationId: getRanks
      summary: Where this router's record stands among the others
      parameters: [{$ref: "#/components/parameters/epoch"}]
      responses:
        "200":
          description: One rank for each number and group that has bins.
          content: {application/json: {schema: {$ref: "#/components/schemas/Ranks"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/NotConverged"}

  /v1/models/{name}/predict:
    post:
      operationId: predict
      summary: Class probabilities for a record, or a linear model's number
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/epoch"
      requestBody: {$ref: "#/components/requestBodies/Record"}
      responses:
        "200":
          description: A prediction.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Prediction"}, {$ref: "#/components/schemas/Fitted"}]}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409":
          description: No router has a value for the model's class, or the records do not determine a linear model.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/NotConverged"}

  /v1/questions:
    get:
      operationId: getQuestions
      summary: The fields and models in force, or those of one recent answer
      parameters: [{$ref: "#/components/parameters/epoch"}]
      responses:
        "200":
          description: Types, units, values and bin edges.
          content: {application/json: {schema: {$ref: "#/components/schemas/Questions"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}
        "500": {$ref: "#/components/responses/Failed"}
        "503": {$ref: "#/components/responses/NotConverged"}

  /v1/history:
    get:
      operationId: getHistory
      summary: The count, the means and the counts by category over a period
      parameters:
        - name: period
          in: query
          description: Each point of a day or a month is the answer with the fewest routers in its step.
          schema: {type: string, enum: [hour, day, month], default: hour}
        - {name: by, in: query, description: A category field whose counts are wanted., schema: {type: string}}
        - {name: group, in: query, description: The one value of that field that is wanted., schema: {type: string}}
      responses:
        "200":
          description: About 120 points at most, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trend"}}}
        "400": {$ref: "#/components/responses/Invalid"}

  /v1/report:
    get:
      operationId: getReport
      summary: The lowest, mean and highest of each figure in one of the last 13 months
      parameters:
        - {name: month, in: query, description: "Like 2027-01, in UTC. By default the present one.", schema: {type: string}}
        - {name: by, in: query, description: A category field whose groups are wanted instead of all routers., schema: {type: string}}
        - {name: group, in: query, description: The one value of that field that is wanted., schema: {type: string}}
        - {name: steps, in: query, description: Whether each step of the month is wanted too., schema: {type: boolean}}
      responses:
        "200":
          description: How the figures ranged over the answers that this router served.
          content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}

  /v1/losses:
    get:
      operationId: getLosses
      summary: The regions whose counts have fallen
      parameters:
        - {name: by, in: query, description: "If given, it must be the mesh's locality.", schema: {type: string}}
      responses:
        "200":
          description: As of the node's newest answer, expired or not.
          content: {application/json: {schema: {$ref: "#/components/schemas/Losses"}}}
        "400": {$ref: "#/components/responses/Invalid"}

  /v1/gossip:
    get:
      operationId: getGossip
      summary: This node's latest turn at mixing
      responses:
        "200":
          description: The node's own numbers, which have no bounds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Gossip"}}}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}

  /v1/record:
    get:
      operationId: getRecord
      summary: This router's record
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "500": {$ref: "#/components/responses/Failed"}
    put:
      operationId: putRecord
      summary: Replace the record; the reply comes once it is on disk
      security: [{token: []}]
      requestBody: {$ref: "#/components/requestBodies/Record"}
      responses: &recordWrite
        "200": {$ref: "#/components/responses/Record"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}
    patch:
      operationId: patchRecord
      summary: Change only the fields named; the reply comes once the record is on disk
      security: [{token: []}]
      requestBody: {$ref: "#/components/requestBodies/Record"}
      responses: *recordWrite

  /v1/record/spare:
    get:
      operationId: getSpareRecord
      summary: The copy of a damaged record that was not restored, since it may be older
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "500": {$ref: "#/components/responses/Failed"}
    post:
      operationId: restoreSpareRecord
      summary: Give the record the spare's values, with their dates, for the fields that it lacks
      security: [{token: []}]
      responses:
        "200": {$ref: "#/components/responses/Record"}
        "404": {$ref: "#/components/responses/NotFound"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/privacy:
    get:
      operationId: getPrivacy
      summary: What leaves this router, and who can see it
      responses:
        "200": &privacy
          description: The member's settings, with an account of them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Privacy"}}}
        "500": {$ref: "#/components/responses/Failed"}
    patch:
      operationId: changePrivacy
      summary: Withhold or share fields, or choose a name; the reply comes once that is on disk
      description: In an epoch's last 30th its record may have left, so the reply to a withhold or a name then waits until that epoch is over.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                withhold: {type: array, items: {type: string}}
                share: {type: array, items: {type: string}}
                name: {type: string, description: Up to 64 bytes. An empty one removes the name.}
      responses:
        "200": *privacy
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/status:
    get:
      operationId: getStatus
      summary: This node's health
      responses:
        "200": {$ref: "#/components/responses/Status"}

  /v1/found:
    post:
      operationId: found
      summary: Begin a new mesh on a router that has contacts. Call it once, on one router
      security: [{token: []}]
      parameters:
        - name: expect
          in: query
          description: Answers say partition until over half of so many routers have come.
          schema: {type: integer, minimum: 1, maximum: 100000000}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409":
          description: The router is already in a mesh.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/accept-losses:
    post:
      operationId: acceptLosses
      summary: Declare that the routers missing from this side are gone for good
      security: [{token: []}]
      parameters: [{name: force, in: query, description: Overrides a 409., schema: {type: boolean}}]
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409":
          description: The router has no peer, no answer, or under half of the usual count, so it may be the one cut off. One that has joined no mesh refuses even with force, and so does one without an answer if some routers do not reply when it asks who is there.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/asks:
    get:
      operationId: getAsks
      summary: The one-off questions that are running or have lately ended, the newest first
      responses:
        "200":
          description: Each with its newest answer.
          content:
            application/json:
              schema:
                type: object
                required: [asks]
                properties:
                  asks: {type: array, items: {$ref: "#/components/schemas/Ask"}}
    post:
      operationId: ask
      summary: Hand the mesh a signed one-off question, as `tidepool ask --sign` prints it
      security: [{token: []}]
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Ask"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}

  /v1/asks/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getAsk
      summary: One such question
      responses:
        "200": {$ref: "#/components/responses/Ask"}
        "404": {$ref: "#/components/responses/NotFound"}
    delete:
      operationId: stopAsk
      summary: End it; the reply comes once that is on disk
      description: Routers that are cut off end it once they are back. If the disk fails, it is stopped all the same, but a restart could bring it back.
      security: [{token: []}]
      responses:
        "200": {$ref: "#/components/responses/Ask"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}

  /v1/revision:
    get:
      operationId: getRevision
      summary: The revision in force and the newest known
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "500": {$ref: "#/components/responses/Failed"}
    post:
      operationId: submitRevision
      summary: Hand the mesh a signed revision
      security: [{token: []}]
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Revision"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/keys/{step}:
    post:
      operationId: changeKey
      summary: Take one step of replacing the mesh key; over loopback only
      security: [{token: []}]
      parameters:
        - {name: step, in: path, required: true, schema: {type: string, enum: [install, use, retire]}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties:
                key: {type: string, description: "The key in base64; for use and retire, its fingerprint will do."}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/NoToken"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "428": {$ref: "#/components/responses/Ticket"}
        "500": {$ref: "#/components/responses/Failed"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This file
      responses:
        "200":
          description: The description of the API.
          content: {application/yaml: {schema: {type: object, additionalProperties: true}}}

  /metrics:
    get:
      operationId: getMetrics
      summary: The answer and the node's health for Prometheus
      responses:
        "200":
          description: Text format 0.0.4. A refused number is absent.
          content: {text/plain: {schema: {type: string}}}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The text of the file "token" in the node's data folder.

  parameters:
    epoch:
      name: epoch
      in: query
      description: A recent epoch's id, expired or not. Without it, the newest unexpired answer is used.
      schema: {type: integer, format: int64}

  requestBodies:
    Record:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}

  responses:
    Ask:
      description: The question, with its newest answer.
      content: {application/json: {schema: {$ref: "#/components/schemas/Ask"}}}
    Record:
      description: The record.
      content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
    Status:
      description: The node's health.
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Revision:
      description: The revisions that the node holds.
      content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
    NotConverged:
      description: The node has no answer whose count meets its bound.
      headers:
        Retry-After: {required: true, schema: {type: integer, minimum: 1}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
    Invalid:
      description: The request is wrong, and nothing has changed.
      content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NoToken:
      description: The token is missing or wrong.
      content: *error
    Forbidden:
      description: Not allowed on this listener, or from this address.
      content: *error
    NotFound:
      description: No such epoch, model, step, spare or turn at mixing.
      content: *error
    TooLarge:
      description: The body is over 65,536 bytes.
      content: *error
    Failed:
      description: The node could not do it, for example because its disk is full.
      content: *error
    Ticket:
      description: >-
        Only for a write with the header Tidepool-Turn, if that is not a ticket of this process, or a later write has been applied.
        Nothing has changed. Send the write again with the header of this reply.
      headers:
        Tidepool-Turn: {required: true, schema: {type: string}}
      content: *error
    Unknown:
      description: The disk failed or hung in the middle of the write, so either version may last. Repeat or undo it until that is confirmed.
      content: *error

  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        status: {type: string, enum: [unknown], description: Only with a 504.}

    Refusal:
      type: object
      required: [status, epoch, reason, retry_in_seconds]
      properties:
        status: {type: string, enum: [not_converged]}
        epoch: {$ref: "#/components/schemas/Epoch"}
        reason: {type: string}
        retry_in_seconds: {type: number}
        first_answer_in_seconds: {type: number, description: As in the status.}

    Epoch:
      type: object
      required: [id, start, end]
      properties:
        id: {type: integer, format: int64}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}

    Scope:
      type: object
      required: [kind, side]
      properties:
        kind: {type: string, enum: [whole, partition]}
        side: {type: string, pattern: "^[0-9a-f]{16}$"}
        usual_count: {type: integer, format: int64, description: "The size that the side compares itself with, if it has one."}
        joining: {type: integer, format: int64, description: "Routers that were connected at the end of the epoch, but had started too late to be counted."}
        since: {type: string, format: date-time, description: When the count fell short of it.}
        alone: {type: boolean, description: The answer covers one router that reaches no other.}

    Missed:
      description: One figure that missed its bound.
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [not_converged]}

    Number:
      description: A figure; the truth lies from low to high.
      oneOf:
        - type: object
          required: [value, low, high]
          properties:
            value: {type: number}
            low: {type: number}
            high: {type: number}
        - $ref: "#/components/schemas/Missed"

    Span:
      description: A range that holds the truth.
      oneOf:
        - type: object
          required: [low, high]
          properties:
            value: {type: number, description: Only for a percentile of a field without a histogram. It is within 5% of the whole range.}
            low: {type: number}
            high: {type: number}
        - $ref: "#/components/schemas/Missed"

    Numbers:
      type: object
      additionalProperties: {$ref: "#/components/schemas/Number"}

    CoversThisRouter:
      type: boolean
      enum: [false]
      description: Present only if this router was cut off during the epoch, and has fetched the mesh's answer since.

    Answer:
      type: object
      required: [status, epoch, scope, revision, count, fields, models]
      properties:
        status: {type: string, enum: [ok]}
        epoch: {$ref: "#/components/schemas/Epoch"}
        scope: {$ref: "#/components/schemas/Scope"}
        covers_this_router: {$ref: "#/components/schemas/CoversThisRouter"}
        revision: {type: integer, description: 0 is the mesh file's own questions.}
        count: {$ref: "#/components/schemas/Number"}
        fields:
          type: object
          additionalProperties: {$ref: "#/components/schemas/FieldFigures"}
        models:
          type: object
          additionalProperties: {$ref: "#/components/schemas/ModelFigures"}
        regressions:
          type: object
          additionalProperties: {$ref: "#/components/schemas/Regression"}

    Regression:
      description: A linear model's least-squares fit, over the routers that have its target and every feature.
      type: object
      required: [target, count, intercept, coefficients, r2]
      properties:
        target: {type: string}
        count: {$ref: "#/components/schemas/Number"}
        intercept: {$ref: "#/components/schemas/Number"}
        coefficients: {$ref: "#/components/schemas/Numbers"}
        r2: {$ref: "#/components/schemas/Number"}
        omitted: {type: string, enum: [ill_conditioned, min_group]}

    Fitted:
      description: The prediction's bounds hold what a fit to the true records would give, and not the target itself.
      type: object
      required: [status, epoch, scope, revision, model, target, prediction, r2]
      properties:
        status: {type: string, enum: [ok]}
        epoch: {$ref: "#/components/schemas/Epoch"}
        scope: {$ref: "#/components/schemas/Scope"}
        covers_this_router: {$ref: "#/components/schemas/CoversThisRouter"}
        revision: {type: integer}
        model: {type: string}
        target: {type: string}
        prediction: {$ref: "#/components/schemas/Number"}
        r2: {$ref: "#/components/schemas/Number"}

    Ask:
      type: object
      required: [id, question, state, for_seconds, first_epoch, last_epoch]
      properties:
        id: {type: string}
        question: {type: string}
        state: {type: string, enum: [running, queued, ended]}
        cause: {type: string, description: Given if a revision has ended the question by leaving it without meaning or a field that it names awaits the date.}
        for_seconds: {type: number, description: 0 for a question that ends after one answer.}
        first_epoch: {$ref: "#/components/schemas/Epoch"}
        last_epoch: {$ref: "#/components/schemas/Epoch"}
        answer: {$ref: "#/components/schemas/AskAnswer"}

    AskAnswer:
      description: The newest that the router has, however old.
      type: object
      required: [status, epoch, scope, revision, count, missed, by, columns, rows, unseen]
      properties:
        status: {type: string, enum: [ok, too_large]}
        epoch: {$ref: "#/components/schemas/Epoch"}
        scope: {$ref: "#/components/schemas/Scope"}
        covers_this_router: {$ref: "#/components/schemas/CoversThisRouter"}
        revision: {type: integer}
        count: {$ref: "#/components/schemas/Number"}
        missed: {$ref: "#/components/schemas/Number"}
        by: {type: array, items: {type: string}}
        columns:
          type: array
          items:
            type: object
            required: [name, kind]
            properties:
              name: {type: string}
              kind: {type: string, enum: [count, sum, mean, variance, min, max, percentile, trimmed_mean, top, bottom]}
              field: {type: string}
              unit: {type: string, description: "The field's in this revision, or `fraction` for one from 0 to 1. A count has none, and a variance is in its square."}
        rows:
          type: array
          items:
            type: object
            required: [by, count, figures]
            properties:
              by: {type: object, additionalProperties: {type: string, nullable: true}}
              count: {$ref: "#/components/schemas/Number"}
              figures: {type: object, additionalProperties: {$ref: "#/components/schemas/AskFigure"}}
        unseen: {type: integer, description: The most routers that a group without a row may have.}
        min_group: {type: integer, description: That of this revision.}
        sampled: {type: boolean, description: "The rarer strings with rows are a sample, not the commonest."}

    AskFigure:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ok, not_converged, min_group, no_values]}
        value: {type: number}
        low: {type: number}
        high: {type: number}
        exact: {type: boolean, description: "Of a minimum, maximum or list. If false, more extreme values may be lacking."}
        values:
          type: array
          items:
            type: object
            required: [value]
            properties: {value: {type: number}, name: {type: string}}

    FieldFigures:
      description: A field that no router has gets a count of 0 and nothing else.
      type: object
      required: [count]
      properties:
        count: {$ref: "#/components/schemas/Number"}
        mean: {$ref: "#/components/schemas/Number"}
        variance: {$ref: "#/components/schemas/Number"}
        sum: {$ref: "#/components/schemas/Number"}
        fractions: {$ref: "#/components/schemas/Numbers"}
        counts: {$ref: "#/components/schemas/Numbers"}
        histogram:
          description: One more count than edges. A value equal to an edge is in the bin above it.
          type: object
          required: [edges, counts]
          properties:
            edges: {type: array, items: {type: number}}
            counts: {type: array, items: {$ref: "#/components/schemas/Number"}}
        median: {$ref: "#/components/schemas/Span"}
        percentiles:
          type: object
          additionalProperties: {$ref: "#/components/schemas/Span"}
        implausible: {$ref: "#/components/schemas/Number"}
        trimmed_mean: {$ref: "#/components/schemas/Number"}
        omitted:
          type: string
          enum: [min_group, limit]
          description: >-
            Why figures are lacking that waiting will not bring: the group has fewer values than the mesh's min_group,
            or the records fill more numbers than a mesh keeps.
        plausible_mean: {$ref: "#/components/schemas/Number"}
        correlations: {$ref: "#/components/schemas/Numbers"}
        by:
          description: The same figures, keyed by a category field and then by its value.
          type: object
          additionalProperties:
            type: object
            additionalProperties: {$ref: "#/components/schemas/FieldFigures"}

    ModelFigures:
      type: object
      required: [class_counts, feature_counts]
      properties:
        score: {$ref: "#/components/schemas/Score"}
        class_counts: {$ref: "#/components/schemas/Numbers"}
        feature_counts:
          description: Keyed by feature and then by class, with one count for each bin or value.
          type: object
          additionalProperties:
            type: object
            additionalProperties: {type: array, items: {$ref: "#/components/schemas/Number"}}

    Privacy:
      type: object
      required: [shared, withheld, min_group, account]
      properties:
        shared: {$ref: "#/components/schemas/Record"}
        withheld: {type: array, items: {type: string}}
        name: {type: string, description: Shown beside this router's value in a top or bottom list.}
        lost: {type: boolean, description: "The settings were damaged, so everything is withheld until it is shared again."}
        min_group: {type: integer}
        account: {type: array, items: {type: string}, description: "Who can see what is shared, in sentences."}

    Score:
      description: How often a classifier gives a router's class without having seen its record, beside always guessing the largest class.
      type: object
      required: [tested, accuracy, baseline, better_than_baseline]
      properties:
        tested: {$ref: "#/components/schemas/Number"}
        accuracy: {$ref: "#/components/schemas/Number"}
        baseline: {$ref: "#/components/schemas/Number"}
        better_than_baseline: {type: boolean}

    Ranks:
      type: object
      required: [status, epoch, scope, revision]
      properties:
        status: {type: string, enum: [ok]}
        epoch: {$ref: "#/components/schemas/Epoch"}
        scope: {$ref: "#/components/schemas/Scope"}
        covers_this_router: {$ref: "#/components/schemas/CoversThisRouter"}
        revision: {type: integer}
        ranks:
          type: array
          items:
            type: object
            required: [field, value, higher, text, verdict, median]
            properties:
              field: {type: string}
              value: {type: number}
              by: {type: string, description: A category field; absent for a rank among all.}
              group: {type: string, description: The record's value of that field.}
              higher: {$ref: "#/components/schemas/Span"}
              median: {$ref: "#/components/schemas/Span"}
              text: {type: string, example: slower than 70–80% of routers in north}
              verdict: {type: string, example: slower than most in north}
        lapses: {$ref: "#/components/schemas/Lapses"}

    Lapses:
      description: The record's values that count as missing.
      type: array
      items:
        type: object
        required: [field, why]
        properties:
          field: {type: string}
          why: {type: string}
          unit: {type: string, description: "The one that the value was set in, if the field now has another. It may be `not named` or `not known`."}

    Prediction:
      type: object
      required: [status, epoch, scope, revision, model, class, certain, probabilities, missing_features]
      properties:
        status: {type: string, enum: [ok]}
        epoch: {$ref: "#/components/schemas/Epoch"}
        scope: {$ref: "#/components/schemas/Scope"}
        covers_this_router: {$ref: "#/components/schemas/CoversThisRouter"}
        revision: {type: integer}
        model: {type: string}
        class: {type: string}
        certain: {type: boolean, description: No counts within the bounds would make another class win or tie.}
        probabilities:
          description: Every class, the most probable first.
          type: array
          items:
            type: object
            required: [class, value, low, high]
            properties:
              class: {type: string}
              value: {type: number}
              low: {type: number}
              high: {type: number}
        score: {$ref: "#/components/schemas/Score"}
        missing_features: {type: array, items: {type: string}}

    Questions:
      type: object
      required: [revision, fields, models, text]
      properties:
        revision: {type: integer}
        text: {type: string, description: All of the questions as TOML.}
        fields:
          type: object
          additionalProperties:
            type: object
            required: [type]
            properties:
              type: {type: string, enum: [number, category]}
              unit: {type: string}
              lower: {type: string, example: slower}
              higher: {type: string, example: faster}
              fraction: {type: boolean, description: A number from 0 to 1 with no unit.}
              values: {type: array, items: {type: string}}
              open: {type: boolean, description: 'The category takes any text, and counts what is not listed as "other".'}
        models:
          type: object
          additionalProperties:
            type: object
            required: [class, bins]
            properties:
              class: {type: string, description: 'Empty for a linear model, whose target and features are only in text.'}
              bins:
                type: object
                additionalProperties: {type: array, items: {type: number}}

    Report:
      type: object
      required: [month, months, whole, series]
      properties:
        month: {type: string}
        months: {type: array, items: {type: string}, description: 'Those that the router has, oldest first.'}
        whole: {$ref: "#/components/schemas/Stretch"}
        steps:
          description: The parts of the month that had answers. They are days, or longer if the mesh has many figures.
          type: array
          items: {$ref: "#/components/schemas/Stretch"}
        series:
          type: array
          items:
            type: object
            required: [figure, whole]
            properties:
              figure: {type: string, enum: [routers, mean, sum]}
              field: {type: string}
              unit: {type: string}
              by: {type: string}
              group: {type: string}
              whole: {$ref: "#/components/schemas/Summary"}
              steps: {type: array, items: {$ref: "#/components/schemas/Summary"}}
        omitted:
          description: The series that the month has no room for. Each entry stands for count groups, from from_group on.
          type: array
          items:
            type: object
            required: [figure, count]
            properties:
              figure: {type: string, enum: [routers, mean, sum]}
              field: {type: string}
              unit: {type: string}
              by: {type: string}
              from_group: {type: string}
              count: {type: integer}

    Stretch:
      type: object
      required: [from, until, answered_seconds]
      properties:
        from: {type: string, format: date-time}
        until: {type: string, format: date-time}
        answered_seconds: {type: number, description: Answers of a router alone do not count.}
        partition_seconds: {type: number, description: The part of that in which they were for one side only.}

    Summary:
      description: Null if no answer had the figure. In none that had it was the truth under lowest or over highest.
      type: object
      nullable: true
      required: [lowest, mean, highest, share]
      properties:
        lowest: {type: number}
        mean: {$ref: "#/components/schemas/Number"}
        highest: {type: number}
        share: {type: number, description: The part of the answered time in which answers had the figure.}

    Trend:
      type: object
      required: [step_seconds, points]
      properties:
        step_seconds: {type: number, description: Points twice this far apart have refusals or a restart between them.}
        omitted: {type: array, items: {type: string}, description: The values of by whose counts the history has no room for.}
        omitted_figures:
          description: The figures that it has no room for, over all routers and in the group asked for.
          type: array
          items:
            type: object
            required: [field, figure]
            properties:
              field: {type: string}
              figure: {type: string, description: "mean, sum, trimmed_mean or a percentile such as p90."}
              group: {type: string}
        cuts: {type: array, items: {$ref: "#/components/schemas/Cut"}}
        points:
          type: array
          items:
            type: object
            required: [epoch, end, scope, count]
            properties:
              epoch: {type: integer, format: int64}
              end: {type: string, format: date-time}
              scope: {type: string, enum: [whole, partition]}
              count: {$ref: "#/components/schemas/Number"}
              counts: {$ref: "#/components/schemas/Numbers"}
              alone: {type: boolean, description: The router reached no other. The point has only its count.}
              means: {$ref: "#/components/schemas/Means"}
              dips:
                description: A region's lowest count in the point's step, where another answer had at least 2% fewer than counts.
                type: object
                additionalProperties: {$ref: "#/components/schemas/Number"}
              group_means: {$ref: "#/components/schemas/Means"}

    Means:
      description: The first eight number fields, over all routers or the group asked for. Range holds every mean of the step, if one lay beyond that of the point.
      type: array
      items:
        type: object
        required: [field, mean]
        properties:
          field: {type: string}
          mean: {$ref: "#/components/schemas/Number"}
          sum: {$ref: "#/components/schemas/Number"}
          range: {$ref: "#/components/schemas/Span"}
          sketched:
            description: Those that were served and kept, over all routers. A field with a histogram has no percentiles here.
            type: object
            properties:
              percentiles: {$ref: "#/components/schemas/Numbers"}
              trimmed_mean: {$ref: "#/components/schemas/Number"}
          unit: {type: string, description: "The one that the field had then, if any is known."}

    Cut:
      description: A spell of answers labeled partition.
      type: object
      required: [since, fewest, usual_count]
      properties:
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        undated: {type: boolean, description: It may have begun before since.}
        end_unseen: {type: boolean, description: It may have ended after until.}
        minority: {type: boolean, description: This router's side held under half.}
        alone: {type: boolean}
        fewest: {$ref: "#/components/schemas/Number"}
        usual_count: {type: integer, format: int64}

    Losses:
      description: Unplaced counts the missing routers whose region the node does not know.
      type: object
      properties:
        by: {type: string, description: The category field that means region.}
        current: {type: array, items: {$ref: "#/components/schemas/Loss"}, description: The greatest first.}
        past: {type: array, items: {$ref: "#/components/schemas/Loss"}, description: "The last eight that ended, the latest first."}
        unplaced: {$ref: "#/components/schemas/Span"}
        catching_up: {type: boolean, description: "It is asking its peers about answers that it has missed, so the times of the current losses may change."}
        late: {type: boolean, description: The partition began before this node knew the regions' sizes.}
        empty: {type: array, items: {type: string}, description: Regions with no router in reach that might hold the unplaced. They may never have had any.}
        cut_off: {type: array, items: {$ref: "#/components/schemas/Cut"}, description: Those of a minority.}
        out_of_reach: {type: array, items: {$ref: "#/components/schemas/Loss"}, description: "The eight greatest losses of the last time on a minority, once that is over."}

    Loss:
      description: Missing is how far the region's count is below before; for a past loss, at its worst.
      type: object
      required: [group, before, before_at, missing, since]
      properties:
        group: {type: string}
        before: {$ref: "#/components/schemas/Number"}
        before_at: {type: string, format: date-time}
        count: {$ref: "#/components/schemas/Number"}
        fell: {description: The part of missing that went between after and since., allOf: [{$ref: "#/components/schemas/Span"}]}
        after: {type: string, format: date-time, description: The last answer before the fall.}
        missing: {$ref: "#/components/schemas/Span"}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        undated: {type: boolean, description: "The node lacks the answers of over four epochs at the fall, or since."}
        last_seen: {type: string, format: date-time, description: Set if it ended at an unknown time between this and until.}
        still_missing: {description: Those that had not come back at until., allOf: [{$ref: "#/components/schemas/Span"}]}
        partial: {type: boolean, description: The region may have lacked routers already at before_at.}
        later:
          description: The parts of missing that fell after since.
          type: array
          items:
            type: object
            required: [missing]
            properties:
              missing: {$ref: "#/components/schemas/Span"}
              after: {type: string, format: date-time}
              since: {type: string, format: date-time}

    Gossip:
      type: object
      required: [epoch, exchanges, partners, fields]
      properties:
        epoch: {$ref: "#/components/schemas/Epoch"}
        exchanges: {type: integer}
        partners: {type: integer, description: Distinct peers among the exchanges.}
        fields:
          description: Each number field.
          type: object
          additionalProperties:
            type: object
            required: [value, weight, estimate]
            properties:
              value: {type: number}
              weight: {type: number}
              estimate: {type: number, nullable: true, description: "Value over weight, or null if the node holds no weight."}
              rounds: {type: array, items: {type: number}, description: The estimate after each round.}

    Record:
      description: A number or a category's value for each field. null means missing.
      type: object
      additionalProperties:
        nullable: true
        oneOf: [{type: number, nullable: true}, {type: string}]
      example: {uplink_mbps: 18.5, loss: 0.002, region: north}

    Revision:
      type: object
      required: [active, newest, newest_from_epoch]
      properties:
        active: {type: integer}
        newest: {type: integer}
        newest_from_epoch: {type: integer, format: int64}
        document: {type: string, description: The signed text of the newest revision.}
        state: &revisionState {type: string, enum: [pending, in_force], description: The newest is pending until an answer names it.}
        conflicts:
          description: The last eight revisions that lost to another of their number.
          type: array
          items:
            type: object
            required: [number, document]
            properties:
              number: {type: integer}
              from_epoch: {type: integer, format: int64, description: The first epoch that it was to apply to.}
              document: {type: string}

    Status:
      description: The read-only listener leaves out listen, links, keys and the problems' details.
      type: object
      required: [mesh, version, node_id, uptime_seconds, epoch_seconds, mesh_time, clock_offset_seconds,
                 joined, contacts, round_trip_seconds, traffic, stalls, flash_writes, revision]
      properties:
        mesh: {type: string}
        mesh_id: {type: string, description: Given if the node's mesh file has an id.}
        version: {type: string}
        node_id: {type: string}
        listen: {type: string}
        uptime_seconds: {type: number}
        epoch_seconds: {type: number}
        step_seconds: {type: number, description: How often an epoch ends. An id is the end divided by this.}
        engine: {type: string, description: "The one that the mesh file names, if any."}
        mesh_time: {type: string, format: date-time}
        clock_offset_seconds: {type: number, description: Mesh time minus the router's own clock.}
        joined: {type: boolean}
        alone: {type: boolean, description: This router reaches no other.}
        counted: {type: boolean, description: A receipt proves that the newest answer covers this router.}
        first_answer_in_seconds: {type: number, description: The longest that a router which has just joined should wait for its first answer.}
        not_mixing: {type: string, description: Why this router hands its record in instead of mixing.}
        links: {type: array, items: {type: string}}
        contacts: {type: integer}
        round_trip_seconds: {type: number}
        traffic:
          type: object
          required: [sent_bytes, sent_packets, received_bytes, received_packets, send_errors]
          properties:
            sent_bytes: {type: integer}
            sent_packets: {type: integer}
            received_bytes: {type: integer}
            received_packets: {type: integer}
            send_errors: {type: integer}
            exchanges: {type: integer, description: Swaps of halves in finished turns.}
        rejected:
          description: Dropped packets by cause.
          type: object
          additionalProperties: {type: integer}
        stalls: {type: integer}
        flash_writes: {type: integer}
        last_pass:
          type: object
          required: [epoch, outcome, entered, mixer, adopted, took_seconds]
          properties:
            epoch: {type: integer, format: int64}
            outcome: {type: string}
            entered: {type: boolean}
            mixer: {type: boolean}
            adopted: {type: integer}
            took_seconds: {type: number}
            attempts: {type: integer, description: "A mixer's."}
            setbacks:
              type: array
              description: What a mixer saw go wrong. Those of all mixers together explain a refusal.
              items:
                type: object
                required: [attempt, cause]
                properties:
                  attempt: {type: integer}
                  cause: {type: string}
        revision:
          type: object
          required: [active, newest, newest_from_epoch]
          properties:
            active: {type: integer}
            newest: {type: integer}
            newest_from_epoch: {type: integer, format: int64}
            state: *revisionState
            lineage: {type: string, description: What a revision that follows the newest says of those before it. The commands carry it from here.}
        keys:
          type: array
          items:
            type: object
            required: [fingerprint, in_use]
            properties:
              fingerprint: {type: string}
              in_use: {type: boolean}
        lapses: {$ref: "#/components/schemas/Lapses"}
        live:
          description: The fields that the router's sources file names.
          type: array
          items:
            type: object
            required: [field, source, state]
            properties:
              field: {type: string}
              source: {type: string}
              state:
                type: string
                enum: [read, waiting, failed, unused]
                description: A field waits while it lacks a value for no fault. It is unused if the mesh lacks it.
              value: {oneOf: [{type: number}, {type: string}]}
              age_seconds: {type: number}
              why: {type: string, description: Why it has no value. The read-only listener leaves it out.}
        problems:
          type: array
          items:
            type: object
            required: [kind]
            properties:
              kind: {type: string}
              detail: {type: string}
