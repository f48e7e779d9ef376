openapi: 3.1.0
info:
  title: Nearfield
  version: "1"
  description: What an edge router serves to HTTP devices. Identical requests share one run, so repeating a call is safe.
  license: { name: MIT, identifier: MIT }
servers:
  - url: https://{edge}
    variables:
      edge: { default: "localhost:8363", description: An edge router's `http_address`. A cluster without credentials uses `http`. }
security:
  - bearer: []
  - basic: []
  - query: []

paths:
  /v1/call/{function}:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/deadline_ms"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/detach"
      - $ref: "#/components/parameters/content"
      - $ref: "#/components/parameters/version"
      - $ref: "#/components/parameters/blob"
      - $ref: "#/components/parameters/params"
      - $ref: "#/components/parameters/input"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: callFunction
      summary: Call a function
      description: With the header `Accept` set to `text/event-stream`, progress events precede the reply.
      requestBody: { $ref: "#/components/requestBodies/Input" }
      responses:
        "200": { $ref: "#/components/responses/Result" }
        "4XX": { $ref: "#/components/responses/Failure" }
        "5XX": { $ref: "#/components/responses/Failure" }

  /v1/submit/{function}:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/deadline_ms"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/detach"
      - $ref: "#/components/parameters/content"
      - $ref: "#/components/parameters/version"
      - $ref: "#/components/parameters/blob"
      - $ref: "#/components/parameters/params"
      - $ref: "#/components/parameters/input"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: submitJob
      summary: Start a job that runs without a waiting caller
      description: Answers 202 once the job is stored, or else with its saved outcome.
      requestBody: { $ref: "#/components/requestBodies/Input" }
      responses:
        "200": { $ref: "#/components/responses/Result" }
        "202": { $ref: "#/components/responses/State" }
        "4XX": { $ref: "#/components/responses/Failure" }
        "5XX": { $ref: "#/components/responses/Failure" }

  /v1/lookup/{function}:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/deadline_ms"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/detach"
      - $ref: "#/components/parameters/content"
      - $ref: "#/components/parameters/version"
      - $ref: "#/components/parameters/blob"
      - $ref: "#/components/parameters/params"
      - $ref: "#/components/parameters/input"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: lookUpRequest
      summary: Get a request's saved outcome or its state
      description: Never starts work. An unknown request is `not-found`.
      requestBody: { $ref: "#/components/requestBodies/Input" }
      responses:
        "200": { $ref: "#/components/responses/Result" }
        "202": { $ref: "#/components/responses/State" }
        "4XX": { $ref: "#/components/responses/Failure" }
        "5XX": { $ref: "#/components/responses/Failure" }

  /v1/cancel/{function}:
    parameters:
      - $ref: "#/components/parameters/function"
      - $ref: "#/components/parameters/deadline_ms"
      - $ref: "#/components/parameters/priority"
      - $ref: "#/components/parameters/detach"
      - $ref: "#/components/parameters/content"
      - $ref: "#/components/parameters/version"
      - $ref: "#/components/parameters/blob"
      - $ref: "#/components/parameters/params"
      - $ref: "#/components/parameters/input"
      - $ref: "#/components/parameters/traceparent"
    post:
      operationId: cancelRequest
      summary: Cancel a queued or running request
      description: Running work needs a token with that right. Waiting callers get `cancelled`.
      requestBody: { $ref: "#/components/requestBodies/Input" }
      responses:
        "200": { $ref: "#/components/responses/State" }
        "4XX": { $ref: "#/components/responses/Failure" }
        "5XX": { $ref: "#/components/responses/Failure" }

  /v1/ndn:
    get:
      operationId: openWebSocket
      summary: Open a WebSocket that carries one NDN packet in each binary message
      responses:
        "101": { description: The connection is a WebSocket. }
        "4XX": { $ref: "#/components/responses/Failure" }
        "5XX": { $ref: "#/components/responses/Failure" }

  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the process runs
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }

  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the edge router can serve calls
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }
        "503":
          description: The reason why it cannot
          content:
            text/plain: { schema: { type: string } }
            application/json: { schema: { $ref: "#/components/schemas/Failure" } }

components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
    basic: { type: http, scheme: basic, description: The token is the password. }
    query: { type: apiKey, in: query, name: access_token }

  parameters:
    function:
      name: function
      in: path
      required: true
      description: The function's name without its first slash. Its other slashes may be percent-encoded.
      schema: { type: string }
      example: port/ocr-container-id
    deadline_ms:
      name: deadline_ms
      in: query
      description: Work that has started continues past it, and a retry joins that work.
      schema: { type: integer, format: int64, minimum: 1, maximum: 4294967295, default: 120000 }
    priority:
      name: priority
      in: query
      description: The value `high` needs a token that allows it.
      schema: { type: string, enum: [high, normal, low], default: normal }
    detach:
      name: detach
      in: query
      description: Keeps the work queued after its callers have left.
      schema: { type: boolean, default: false }
    content:
      name: content
      in: query
      description: If false, a result has a reference in place of its bytes.
      schema: { type: boolean, default: true }
    version:
      name: version
      in: query
      description: A deployed version, which need not be active
      schema: { type: string }
    blob:
      name: blob
      in: query
      description: The body is one blob, and this parameter of the function gets its SHA-256. The key may be dotted.
      schema: { type: string }
      example: image
    params:
      name: params
      in: query
      description: With `blob`, the function's other parameters as a JSON object. A value with both a raw `+` and a raw `:` is refused.
      schema: { type: string, contentMediaType: application/json }
    input:
      name: Nearfield-Input
      in: header
      description: References to saved results, which supply blobs in place of an upload
      schema: { type: array, maxItems: 256, items: { type: string } }
    traceparent:
      name: traceparent
      in: header
      description: A W3C trace context, which is logged and passed on to the function
      schema: { type: string }

  requestBodies:
    Input:
      required: true
      description: Up to 16 MiB of parameters and 64 MiB of blobs, uncompressed
      content:
        application/json: { schema: { $ref: "#/components/schemas/Params" } }
        application/cbor: { schema: { $ref: "#/components/schemas/Params" } }
        application/octet-stream:
          schema: { type: string, format: binary, description: "One blob, with the query parameter `blob`" }
        multipart/form-data:
          schema:
            type: object
            required: [params]
            properties:
              params: { $ref: "#/components/schemas/Params" }
              blob: { type: array, maxItems: 4096, items: { type: string, format: binary } }

  responses:
    Result:
      description: The function's result. Each header is present unless the response is an event stream or its description says otherwise.
      headers:
        Nearfield-Function: { schema: { type: string } }
        Nearfield-Version: { schema: { type: string } }
        Nearfield-Params-Sha256: { schema: { $ref: "#/components/schemas/Sha256" } }
        Nearfield-Site:
          description: The site that computed the result. Only for a function with `scope = "site"`.
          schema: { type: string }
        Nearfield-Node:
          description: The compute node that ran the function or read the result
          schema: { type: string }
        Server-Timing:
          description: The result's source, and the milliseconds of each stage
          schema: { type: string }
        Nearfield-Reference:
          description: Only with `content=false`
          schema: { type: string }
        Nearfield-Content-Sha256:
          description: Only with `content=false`
          schema: { $ref: "#/components/schemas/Sha256" }
        Nearfield-Content-Length:
          description: Only with `content=false`
          schema: { type: integer }
      content:
        application/octet-stream: { schema: { type: string, format: binary } }
        text/event-stream:
          schema:
            type: string
            description: Only from a call. Any number of `progress` events, then one `result` or `error`. Their data are the schemas ProgressEvent, ResultEvent and Failure.
    State:
      description: The request's state
      content:
        application/json: { schema: { $ref: "#/components/schemas/State" } }
    Failure:
      description: The request has no result.
      headers:
        Retry-After:
          description: Seconds, if the failure has `retry_after_ms`
          schema: { type: integer }
        WWW-Authenticate: { schema: { type: string } }
        Sec-WebSocket-Version: { schema: { type: string } }
      content:
        application/json: { schema: { $ref: "#/components/schemas/Failure" } }
    Text:
      description: The check has passed.
      content:
        text/plain: { schema: { type: string } }

  schemas:
    Params:
      type: object
      description: The function's parameters, which name each blob by its SHA-256
    Sha256: { type: string, pattern: "^[0-9a-f]{64}$" }
    State:
      type: object
      required: [state, fraction, version]
      properties:
        state: { type: string, enum: [queued, running, cancelled] }
        fraction: { type: [number, "null"] }
        version: { type: string }
    ProgressEvent:
      type: object
      required: [fraction]
      properties:
        fraction: { type: [number, "null"] }
    ResultEvent:
      type: object
      description: It has `text` for UTF-8, `base64` for other bytes, or with `content=false` the last three properties.
      required: [function, version, params_sha256]
      properties:
        function: { type: string }
        version: { type: string }
        params_sha256: { $ref: "#/components/schemas/Sha256" }
        site: { type: string }
        text: { type: string }
        base64: { type: string, contentEncoding: base64 }
        reference: { type: string }
        content_sha256: { $ref: "#/components/schemas/Sha256" }
        content_length: { type: integer }
    Failure:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message, retryable]
          properties:
            code:
              type: string
              enum:
                - invalid-params
                - unauthenticated
                - forbidden
                - unknown-function
                - not-found
                - cancelled
                - too-large
                - function-error
                - missing-blob
                - busy
                - attempts-exhausted
                - unavailable
                - progress-timeout
                - deadline-exceeded
            message: { type: string }
            retryable: { type: boolean }
            retry_after_ms: { type: integer }
            node: { type: string }
