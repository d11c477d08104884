openapi: 3.1.0
info:
  title: fabric
  version: "1"
  description: >
    Salvos and status of a live-production routing fabric. Every replica serves all of this. Routers and nodes
    serve /api/v1, /metrics, /healthz, /readyz, and GET of /api/v1/admin/plant and its lineage.
    docs/api.md explains the meanings, and docs/regions.md the header Fabric-Region.
paths:
  /api/v1:
    get:
      operationId: listEndpoints
      summary: What this process serves
      responses:
        "200":
          description: Its endpoints
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [method, path, query]
                  properties:
                    method: {type: string}
                    path: {type: string}
                    query: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/salvos:
    post:
      operationId: fireSalvo
      summary: Switch destinations on one frame
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: &salvo_body
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SalvoRequest"}
      responses: &change
        "200": {$ref: "#/components/responses/Salvo", description: "A resend, a dry run, or a rejected salvo"}
        "201": {$ref: "#/components/responses/Salvo", description: Accepted and durable}
        "403": {$ref: "#/components/responses/SalvoOrError", description: "Beyond the rank or the limits of whoever asks"}
        "409": {$ref: "#/components/responses/Salvo", description: The id is on record with other contents}
        "503": {$ref: "#/components/responses/SalvoOrError", description: This sending was rejected; try again}
        "504": {$ref: "#/components/responses/SalvoOrError", description: Unknown; look it up or resend it}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/salvos/large:
    post:
      operationId: fireLargeSalvo
      summary: The same at a replica, with a body of up to 64 MiB
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: *salvo_body
      responses: *change
  /api/v1/salvos/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: lookUpSalvo
      summary: What became of a salvo
      parameters:
        - {name: phases, in: query, schema: {type: boolean}, description: Add where its time went}
      responses:
        "200": {$ref: "#/components/responses/Salvo"}
        "404": {$ref: "#/components/responses/Salvo", description: Not on record}
        "503": {$ref: "#/components/responses/SalvoOrError"}
        "504": {$ref: "#/components/responses/SalvoOrError"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelSalvo
      summary: Cancel a scheduled salvo
      parameters: [{$ref: "#/components/parameters/from"}]
      responses:
        "200": {$ref: "#/components/responses/Salvo", description: "Cancelled. A route whose node is cut off is unconfirmed"}
        "403": {$ref: "#/components/responses/SalvoOrError", description: "Beyond the rank or the limits of whoever asks"}
        "404": {$ref: "#/components/responses/Salvo", description: Not on record}
        "409": {$ref: "#/components/responses/Salvo", description: "Too late. Each route says whether it stands, or cut and is put back"}
        "503": {$ref: "#/components/responses/SalvoOrError"}
        "504": {$ref: "#/components/responses/SalvoOrError", description: "Unknown. If it lists routes, it is in the log and a node has not confirmed it"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/plant:
    get:
      operationId: getPlant
      summary: The plant's rate and present frame
      responses:
        "200":
          description: The plant
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Plant"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/plant/edition:
    get:
      operationId: getEdition
      summary: Which edition the plant runs, who has yet to take it up, and the ids that rings use
      parameters:
        - { name: brief, in: query, schema: { type: boolean }, description: Leave out the ids }
      responses:
        "200":
          description: The edition
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [edition, made, behind]
                properties:
                  edition: {type: integer}
                  made: {$ref: "#/components/schemas/Time"}
                  link_offsets_moving: {type: integer, description: Destinations whose link offset has yet to settle}
                  behind:
                    type: array
                    items: {type: object, properties: {name: {type: string}, alive: {type: boolean}}}
                  sources: &byId {type: array, items: {type: [string, "null"]}, description: "Names by id, null if removed"}
                  destinations: *byId
        default: {$ref: "#/components/responses/Error"}
  /api/v1/destinations:
    get:
      operationId: listDestinations
      summary: What each destination should play, and whether it does
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/site"}
        - {$ref: "#/components/parameters/node"}
        - {$ref: "#/components/parameters/status"}
        - {name: needs, in: query, description: Add the link offset that each route needs, schema: {type: boolean}}
      responses:
        "200":
          description: In the plant file's order
          headers: &read
            Fabric-Confirmed: {description: Whether a quorum confirmed this read, schema: {type: boolean}}
            Fabric-Revision: {description: The last log entry applied, schema: {type: integer}}
            Fabric-Time-Zone: {description: "The plant's, as an IANA name", schema: {type: string}}
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Destination"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/destinations/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getDestination
      summary: One destination
      responses:
        "200":
          description: The destination
          headers: *read
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Destination"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/destinations/{name}/sdp:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getDestinationSdp
      summary: The SDP of everything that a destination sends out as plain RTP
      responses: &sdp
        "200": {description: The session description, content: {application/sdp: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/destinations/{name}/sdp/{level}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: level, in: path, required: true, schema: {type: string}}
    get:
      operationId: getLevelSdp
      summary: The same, for one level
      responses: *sdp
  /api/v1/sources:
    get:
      operationId: listSources
      summary: Sources, and whether they send
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/site"}
        - {$ref: "#/components/parameters/node"}
        - {$ref: "#/components/parameters/status"}
      responses:
        "200":
          description: In the plant file's order
          headers: *read
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Source"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/sources/{name}/audio-delay:
    parameters: &source [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getAudioDelay
      summary: A source's audio delay trim
      responses: &delay
        "200":
          description: The trim, to the nearest sample; after a change, also the house frame that it starts on
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [source, delay, samples]
                properties: {source: {type: string}, delay: {type: string}, samples: {type: integer}, frame: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setAudioDelay
      summary: Delay every audio level of a source by 0 to 500 ms
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [delay], properties: {delay: {type: string}}}}}
      responses: *delay
  /api/v1/inputs:
    get:
      operationId: listInputs
      summary: The levels of spare sources, and the stream that each was last given
      responses:
        "200":
          description: In the plant file's order
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [source, level, node, sender_id, label, legs, spare]
                  properties:
                    source: {type: string}
                    level: {type: string}
                    node: {type: string}
                    sender_id: {type: [string, "null"]}
                    label: {type: [string, "null"]}
                    legs: {type: array, items: {type: string}}
                    spare: {type: boolean, description: "Any receiver may give it a stream; false if its source takes a registered sender"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/inputs/{name}:
    parameters: *source
    delete:
      operationId: releaseInput
      summary: Make a source forget its registered senders, so that it can take others
      responses:
        "200":
          description: Done and durable
          content: {application/json: {schema: {type: object, required: [source, frame]}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes:
    get:
      operationId: listProcesses
      summary: Every replica, router and node
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/site"}
        - {$ref: "#/components/parameters/status"}
      responses:
        "200":
          description: Every process, dead ones too
          headers: *read
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Process"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/gateways:
    get:
      operationId: listGateways
      summary: Every gateway, as its node last reported it
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {name: site, in: query, description: Patterns for its node's site, schema: {type: string}}
        - {name: status, in: query, description: "Statuses, separated by commas", schema: {type: string}}
      responses:
        "200":
          description: A stale gateway has no figures. Counts are from its start
          headers: *read
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [name, node, status]
                  additionalProperties: false
                  properties:
                    name: {type: string}
                    node: {type: string}
                    source: {type: string}
                    destination: {type: string}
                    status: {enum: [live, waiting, listening, calling, stale]}
                    reason: {type: string, description: Why it is not live or drops media}
                    round_trip_ms: {type: integer, description: While it has an SRT peer}
                    loss_ppm: {type: integer, description: Before repair}
                    pid: {type: integer}
                    pictures: {type: integer}
                    malformed: {type: integer}
                    overruns: {type: integer}
                    connections: {type: integer}
                    packets: {type: integer}
                    packets_lost: {type: integer}
                    packets_unrecovered: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links:
    get:
      operationId: listLinks
      summary: What each direction of each link measures
      responses:
        "200":
          description: A link that is down keeps its last figures
          headers: *read
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [link, from, to, delay_ms, jitter_ms, loss, burst_ms]
                  properties:
                    link: {type: integer, description: Tells apart links between the same two processes}
                    from: {type: string}
                    to: {type: string}
                    delay_ms: {type: number, description: At least what the plant file states}
                    jitter_ms: {type: number, description: At least what the plant file states}
                    loss: {type: number, description: From 0 to 1}
                    burst_ms: {type: number, description: How long a loss lasts on average}
                    full_at_bits_per_s: {type: integer, description: Only if it has been full in the last 10 s}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/hosts:
    get:
      operationId: listHosts
      summary: The hosts that dial in, and their lines
      responses:
        "200":
          description: As this replica and the hubs know them, with or without a quorum
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Host"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/locks:
    get:
      operationId: listLocks
      summary: Locked destinations
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Lock"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: lock
      summary: Lock destinations, and cancel their scheduled takes
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LockRequest"}}}}
      responses: *change
  /api/v1/unlock:
    post:
      operationId: unlock
      summary: Unlock destinations
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LockRequest"}}}}
      responses: *change
  /api/v1/acknowledge:
    post:
      operationId: acknowledge
      summary: Stop showing that the last take of these destinations failed
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AcknowledgeRequest"}}}}
      responses: *change
  /api/v1/overrides:
    get:
      operationId: listOverrides
      summary: Locks that were overridden, newest first
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Override"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/saved:
    get:
      operationId: listSaved
      summary: Saved salvos, without their routes
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Saved"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/saved/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getSaved
      summary: A saved salvo
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: save
      summary: Save a salvo, or replace it
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SaveRequest"}}}}
      responses: *change
    delete:
      operationId: deleteSaved
      summary: Delete a saved salvo
      parameters: [{name: id, in: query, description: As a salvo's, schema: {type: string}}]
      responses: *change
  /api/v1/saved/{name}/fire:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: fireSaved
      summary: Fire, schedule or check a saved salvo
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FireRequest"}}}}
      responses: *change
  /api/v1/bookings:
    get:
      operationId: listBookings
      summary: The bookings, in the order of their starts
      parameters:
        - {name: since, in: query, description: Only those that end after this time, schema: {$ref: "#/components/schemas/Date"}}
        - {name: until, in: query, description: Only those that start before it, schema: {$ref: "#/components/schemas/Date"}}
        - {name: trouble, in: query, description: Only those in trouble that have yet to end, schema: {type: boolean}}
      responses:
        "200":
          description: As this replica has them
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Booking"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/bookings/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getBooking
      summary: A booking, and what became of each route
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {$ref: "#/components/schemas/Booking"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: book
      summary: Make a booking, or change one. If it is accepted, any `reason` is a warning
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BookRequest"}}}}
      responses: *change
    delete:
      operationId: unbook
      summary: Cancel a booking, or end it now
      parameters:
        - {name: id, in: query, description: As a salvo's, schema: {type: string}}
        - {name: override, in: query, description: Even if it is another's, schema: {type: boolean}}
      responses: *change
  /api/v1/me:
    get:
      operationId: whoAmI
      summary: Whom the plant takes the caller for, and their limits
      responses:
        "200":
          description: With a shared token, the rights of its rank
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Rights"
                required: [own_token]
                properties:
                  own_token: {type: boolean}
                  may_take: {type: array, items: {type: string}, description: "The sources, if there is a limit"}
                  may_switch: {type: array, items: {type: string}, description: "The destinations, if there is a limit"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/users:
    get:
      operationId: listUsers
      summary: The named people and panels
      responses:
        "200":
          description: In the order of their enrolment
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/User"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/users/{name}:
    parameters: [{name: name, in: path, required: true, description: "Up to 64 bytes, with no space", schema: {type: string}}]
    put:
      operationId: enrol
      summary: Add a user, or change one. What is left out stays as it is
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                id: {type: string}
                token_sha256: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: A new user needs this or a panel}
                panel: {type: string, description: An IPv4 address or network}
                rank: &rank {enum: [viewer, operator, admin]}
                sources: &patterns {type: array, minItems: 1, maxItems: 64, items: {type: string}, description: "Shell patterns; * is all"}
                destinations: *patterns
                may_override: {type: boolean}
                expires: {$ref: "#/components/schemas/Time", description: Null is never}
      responses: *change
    delete:
      operationId: revoke
      summary: End a user's access, and cancel their scheduled salvos
      parameters: [{name: id, in: query, description: As a salvo's, schema: {type: string}}]
      responses: *change
  /api/v1/undo:
    post:
      operationId: undo
      summary: Undo one of your own salvos
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/deadline"}, {$ref: "#/components/parameters/sent"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/UndoRequest"}}}}
      responses: *change
  /api/v1/history:
    get:
      operationId: listHistory
      summary: Recent salvos, locks and edits, newest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
        - {name: who, in: query, description: A name from a From header, schema: {type: string}}
        - {name: waiting, in: query, description: "Only those with a route yet to cut: up to the limit, those that are due first", schema: {type: boolean}}
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Recent"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/as-run:
    get:
      operationId: listAsRun
      summary: A line for each level of each take, latest output first
      description: See as-run.md for the other lines, and for the headers Fabric-Horizon, Fabric-Gaps and Fabric-More.
      parameters:
        - {name: destination, in: query, schema: {type: string}}
        - {name: who, in: query, description: A name from a From header, schema: {type: string}}
        - {name: since, in: query, description: "A plant time, as SECONDS:NANOSECONDS", schema: {type: string}}
        - {name: until, in: query, description: "Likewise, and not included", schema: {type: string}}
        - {name: all, in: query, description: Starts and outages too, schema: {type: boolean, default: false}}
        - {name: limit, in: query, description: "Lines, rounded up to a whole take, or with until to a whole instant", schema: {type: integer, minimum: 1, maximum: 100000, default: 200}}
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/AsRunLine"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/history/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getRecent
      summary: What became of each route of a recent salvo
      responses:
        "200":
          description: As this replica has it
          headers: *read
          content: {application/json: {schema: {$ref: "#/components/schemas/Recent"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/destinations/{name}/why:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: explain
      summary: Why an output is as it is, or was as it was
      parameters: [{name: at, in: query, description: "A past time, as SECONDS:NANOSECONDS", schema: {type: string}}]
      responses:
        "200":
          description: The explanation
          headers: *read
          content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/events:
    get:
      operationId: followEvents
      summary: Every change of status, as server-sent events
      parameters:
        - {name: after, in: query, description: The id of the last tick received, schema: {type: string}}
        - {name: Last-Event-ID, in: header, description: The same, schema: {type: string}}
      responses:
        "200": {description: It does not end, content: {text/event-stream: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{name}/drain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getDrain
      summary: Whether a process could be stopped, and how far its drain has got
      responses:
        "200":
          description: Judged afresh
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [drain, possible, unprotected]
                properties:
                  drain: {enum: [none, draining, drained]}
                  possible: {type: boolean}
                  reason: {type: string}
                  unprotected: {type: integer, description: Destinations that would lose their second plane}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: drain
      summary: Move flows and leadership away from a process
      requestBody: &onlyId
        required: true
        content: {application/json: {schema: {type: object, properties: {id: {type: string}}}}}
      responses: *change
  /api/v1/nodes/{name}/undrain:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: undrain
      summary: Put a drained process back to work
      requestBody: *onlyId
      responses: *change
  /api/v1/nodes/{name}/links/{peer}/measure:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: peer, in: path, required: true, schema: {type: string}}
    post:
      operationId: measureLink
      summary: Take the round trip of each link between two processes afresh. A replica or the first of them answers
      responses:
        "200":
          description: It is on that process's disk
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [links]
                properties:
                  links:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [before_ns, round_trip_ns]
                      properties:
                        before_ns: {type: [integer, "null"]}
                        round_trip_ns: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/plant:
    get:
      operationId: getPlantFile
      summary: The plant file that this process runs
      responses:
        "200":
          description: With or without a quorum
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PlantFile"
                properties:
                  edition: {type: integer}
                  record: {type: string, description: "In hex, what a starting process needs to join"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: applyPlantFile
      summary: Make the running plant follow an edited plant file
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/PlantFile"
              properties:
                id: {type: string}
                dry_run: {type: boolean}
                force: {type: boolean, description: "Remove destinations that are routed, and sources that IS-05 sends"}
      responses: *change
  /api/v1/admin/plant/link-offsets:
    post:
      operationId: changeLinkOffsets
      summary: Change link offsets on air, and leave the plant file as it is
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [link_offsets]
              properties:
                id: {type: string}
                dry_run: {type: boolean}
                link_offsets: {type: object, additionalProperties: {type: string}, description: "Times such as 80ms, by destination"}
      responses: *change
  /api/v1/admin/plant/lineage:
    get:
      operationId: getLineage
      summary: Which edition this process runs, for a host to compare with its own
      responses:
        "200":
          description: With or without a quorum. Times are TAI nanoseconds
          content:
            application/json:
              schema:
                type: object
                required: [name, digests, made_ns, ports, news_ns, recovered_ns, confirmed_ns]
                properties:
                  name: {type: string, description: "The plant's"}
                  digests: {type: array, items: {type: string}, description: "Of each edition's file, from the first"}
                  made_ns: {type: integer}
                  ports: {type: string, description: "A tag of the ports that processes have kept, or zeros"}
                  news_ns: {type: integer, description: Of the latest restart or change that its host started from}
                  recovered_ns: {type: integer, description: "Of the last forced recovery or restore, up to 5 s early"}
                  confirmed_ns: {type: [integer, "null"], description: When a quorum confirmed the edition}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/hosts:
    post:
      operationId: exchangeHosts
      summary: For the plant's own hubs, which exchange their rosters with each replica
      responses:
        "200":
          description: The replica's entries for that hub
          content: {application/x-protobuf: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/hosts/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    delete:
      operationId: revokeHost
      summary: End a host's identity or invitation
      responses:
        "200":
          description: It is on this replica's disk. It holds on a line once that has `hub_told`
          content: {application/json: {schema: {$ref: "#/components/schemas/Host"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/hosts/{name}/invitation:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: inviteHost
      summary: Make a one-time invitation, in place of any earlier one. A host that has joined gets 409
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {expires_in_s: {type: integer, default: 86400, maximum: 7776000}}}
      responses:
        "201":
          description: With the invitation, which is not shown again
          content: {application/json: {schema: {$ref: "#/components/schemas/Host"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/log:
    get:
      operationId: showLog
      summary: This replica's log
      responses:
        "200":
          description: As it stands, with or without a quorum
          content: {application/json: {schema: {$ref: "#/components/schemas/Log"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/backup:
    get:
      operationId: backUp
      summary: Every route, confirmed by a quorum
      responses:
        "200":
          description: The backup
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/recover:
    post:
      operationId: recover
      summary: Carry on from this replica without a quorum
      parameters: [{$ref: "#/components/parameters/confirm"}]
      responses:
        "200": {$ref: "#/components/responses/NewEpoch", description: A preview; nothing changed}
        "201": {$ref: "#/components/responses/NewEpoch", description: Done and durable}
        "504": {$ref: "#/components/responses/NewEpoch", description: "Begun, but not yet on disk"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/restore:
    post:
      operationId: restore
      summary: Put a backup's routes in place
      parameters:
        - {$ref: "#/components/parameters/confirm"}
        - {name: override, in: query, description: Cut locked destinations too, schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
      responses:
        "200": {$ref: "#/components/responses/NewEpoch", description: A preview; nothing changed}
        "201": {$ref: "#/components/responses/NewEpoch", description: Done and durable}
        "504": {$ref: "#/components/responses/NewEpoch", description: "Begun, but not yet on disk"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Counts in the Prometheus text format
      responses:
        "200": {description: The counts, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the process's own thread runs
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether the process can do its work
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
components:
  parameters:
    name: {name: name, in: query, description: "Shell patterns, separated by commas", schema: {type: string}}
    site: {name: site, in: query, description: "Shell patterns, separated by commas", schema: {type: string}}
    node: {name: node, in: query, description: "Shell patterns, separated by commas", schema: {type: string}}
    status: {name: status, in: query, description: "Statuses, separated by commas", schema: {type: string}}
    from: {name: From, in: header, description: "Who asks, for the record", schema: {type: string, maxLength: 64}}
    deadline: {name: Fabric-Deadline, in: header, description: "A plant time in nanoseconds, after which no leader takes the request up", schema: {type: integer}}
    sent: {name: Fabric-Sent, in: header, description: "The sender's own TAI time in nanoseconds; a replica refuses a request that is over 0.5 s from it", schema: {type: integer}}
    confirm: {name: confirm, in: query, description: "The replica's present epoch; without it, a preview", schema: {type: integer}}
  responses:
    NewEpoch:
      description: What a new epoch changes
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [outcome, log, may_lose, kept, warnings, skipped, differences]
            properties:
              outcome: {enum: [preview, accepted, unknown]}
              log: {$ref: "#/components/schemas/Log"}
              salvo: {type: string, description: The id of the salvo by which a restore cuts}
              may_lose: {type: array, items: {type: string}}
              kept: {type: array, items: {type: string}, description: Locks and scheduled salvos that only the nodes still hold}
              warnings: {type: array, items: {type: string}, description: "Sources that would go on air though they are absent, not heard or drained"}
              skipped: {type: array, items: {type: string}}
              differences:
                type: array
                items:
                  type: object
                  required: [destination, now, after]
                  properties:
                    destination: {type: string}
                    now: {oneOf: [{$ref: "#/components/schemas/Levels"}, {type: "null"}]}
                    after: {$ref: "#/components/schemas/Levels"}
                    lock: {$ref: "#/components/schemas/Lock"}
              settings:
                description: Those that differ, if the backup has settings
                type: array
                items:
                  type: object
                  required: [node, key, change]
                  properties:
                    node: {type: string}
                    key: {type: string}
                    change: {enum: [added, changed, removed]}
    Error:
      description: Refused; nothing changed
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Salvo:
      description: The salvo
      content: {application/json: {schema: {$ref: "#/components/schemas/Salvo"}}}
    SalvoOrError:
      description: No verdict
      content:
        application/json:
          schema: {oneOf: [{$ref: "#/components/schemas/Salvo"}, {$ref: "#/components/schemas/Error"}]}
    Health:
      description: The process
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [name, role, ok]
            properties:
              name: {type: string}
              role: {$ref: "#/components/schemas/Role"}
              ok: {type: boolean}
              reason: {type: string}
  schemas:
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties: {error: {type: string}}
    Log:
      type: object
      additionalProperties: false
      required: [name, serving, alone, leader, epoch, term, first, applied, last, last_term, voters, awaited]
      properties:
        name: {type: string}
        serving: {type: boolean, description: It has caught up since its start}
        alone: {type: boolean, description: "After a recovery, no other replica holds a copy yet"}
        leader: {type: [string, "null"]}
        epoch: {type: integer}
        term: {type: integer}
        first: {type: integer}
        applied: {type: integer}
        last: {type: integer}
        last_term: {type: integer}
        voters: {type: array, items: {type: string}, description: The replicas that vote. A newcomer does once it has caught up}
        awaited: {type: array, items: {type: string}}
        strangers: {type: array, items: {type: string}, description: Replicas whose logs are from another life of the plant}
        replicas:
          type: array
          items: {type: object, required: [name, url], properties: {name: {type: string}, url: {type: string}}}
        needs_recovery: {type: string, description: "Present after a restart that kept no majority of the replicas, or while a late recovery or restore waits for them. It says what to do"}
        of_another_life: {type: boolean, description: Present if the nodes that it hears have followed another log}
        disk: {type: string, description: "What is wrong with its disk, if anything"}
    Backup:
      type: object
      required: [fabric_backup, routes]
      properties:
        fabric_backup: {const: 1}
        lineage: {type: string, description: "Which life of the plant it is from, in digits"}
        plant: {type: string}
        plant_file:
          type: object
          required: [toml, files]
          properties: {toml: {type: string}, files: {type: object, additionalProperties: {type: string}}}
        time: {type: string}
        routes: {$ref: "#/components/schemas/SalvoRequest/properties/routes"}
        locks: {type: array, items: {$ref: "#/components/schemas/Lock"}}
        users: {type: array, items: {$ref: "#/components/schemas/User"}}
        hosts: {type: string, description: "Which venues may dial in, in Base64. It holds no secret"}
        bookings: {type: array, items: {type: object}, description: Those that are still to end}
        panel_numbers:
          type: object
          description: Names, in the order of their numbers
          required: [sources, destinations]
          additionalProperties: {type: array, items: {type: string}}
        saved: {type: array, items: {$ref: "#/components/schemas/Saved"}}
        settings:
          type: array
          items:
            type: object
            required: [node, key, since, value]
            properties:
              node: {type: string}
              key: {type: string}
              since: {$ref: "#/components/schemas/Time"}
              value: {type: string, description: "As the node stores it, in hexadecimal"}
    Rights:
      type: object
      required: [name, rank, sources, destinations, may_override, expires]
      properties:
        name: {type: string}
        rank: *rank
        sources: *patterns
        destinations: *patterns
        may_override: {type: boolean}
        expires: {$ref: "#/components/schemas/Time"}
    User:
      $ref: "#/components/schemas/Rights"
      required: [status, who, time]
      properties:
        status: {enum: [active, expired, revoked]}
        panel: {type: string}
        token_sha256: {type: string, description: Only in a backup}
        who: {type: string, description: Who last changed it}
        time: {$ref: "#/components/schemas/Time"}
    Role: {enum: [registry, router, node]}
    Time: {type: [string, "null"], pattern: "^[0-9]+:[0-9]+$", description: "TAI, as SECONDS:NANOSECONDS"}
    Levels:
      type: object
      description: Each level's source, or null where there is none
      additionalProperties: false
      patternProperties: &levels
        "^(video|data|audio([2-9]|1[0-6])?)$": {type: [string, "null"]}
    SalvoRequest:
      type: object
      additionalProperties: false
      required: [routes]
      properties:
        id: &id {type: string, minLength: 1, maxLength: 128}
        frame: {type: [integer, "null"], minimum: 0}
        require: {enum: [all, any], default: any}
        force: {type: boolean, default: false}
        dry_run: {type: boolean, default: false}
        timecode: &timecode {type: string, description: "HH:MM:SS:FF in the plant's time zone, in place of frame"}
        override: &override
          description: "Goes through locks, on the record: all of them, or those whose `since` is listed"
          default: false
          oneOf: [{type: boolean}, {type: array, items: {$ref: "#/components/schemas/Time"}}]
        routes:
          type: array
          minItems: 1
          maxItems: 100000
          items:
            type: object
            additionalProperties: false
            required: [destination]
            properties:
              destination: {type: string}
              source: {type: [string, "null"]}
            patternProperties: *levels
    Salvo:
      type: object
      additionalProperties: false
      required: [id, outcome, frame, time, time_ns, rejected, routes]
      properties:
        edition: {type: integer, description: "This and the next five answer a change to the plant"}
        changes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [change, kind, name]
            properties:
              change: {enum: [add, remove, replace, relabel, retune, retime]}
              kind: {enum: [registry, router, node, link, source, destination]}
              name: {type: string}
        link_offsets:
          type: array
          description: Of the destinations that are retimed
          items:
            type: object
            properties:
              name: {type: string}
              link_offset_change: {$ref: "#/components/schemas/Destination/properties/link_offset_change"}
        objections: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: Sources that would newly be out of reach}
        unprotected: {type: integer, description: Destinations that would lose their second plane}
        settling: {const: true, description: The only objection is a cut that has yet to be reported}
        phases:
          description: >-
            If asked for, of a recent salvo that named no frame. Times are milliseconds after it was asked,
            and null where a node has told of none
          type: object
          additionalProperties: false
          required: [stored_ms, frame_ms, nodes]
          properties:
            stored_ms: {type: number, description: When this replica applied its entry}
            frame_ms: {type: [number, "null"]}
            pick:
              description: Of an open salvo, when the leader chose or heard its frame, and what kept that from being sooner
              type: object
              additionalProperties: false
              required: [made_ms, set_by, node]
              properties:
                made_ms: {type: number}
                set_by: {enum: [way, written, order, hold_ups, bound, node]}
                node: {type: string}
            waited_for:
              description: The last node to be ready, once all have reported or have had a second to
              type: object
              additionalProperties: false
              required: [node, step]
              properties: {node: {type: string}, step: {enum: [media, entry]}}
            nodes:
              description: In the order in which they were ready
              type: array
              items:
                type: object
                additionalProperties: false
                required: [name, routes, hint_ms, media_ms, entry_ms]
                properties:
                  name: {type: string}
                  routes: {type: integer}
                  hint_ms: {type: [number, "null"]}
                  media_ms: {type: [number, "null"]}
                  entry_ms: {type: [number, "null"]}
        id: {type: string}
        outcome: {enum: [accepted, rejected, unknown, not_found]}
        action: &action {enum: [take, fire, undo, lock, unlock, save, delete, drain, undrain, apply, acknowledge, enrol, revoke, book, unbook]}
        subject: {type: string, description: "A saved salvo's name, or the id undone"}
        refusal: {enum: [invalid, id_reused, too_late, unavailable]}
        reason: {type: string}
        frame: {type: [integer, "null"]}
        time: {$ref: "#/components/schemas/Time"}
        time_ns: {type: [integer, "null"], format: int64}
        home: {type: string, description: "Of a salvo across regions: the one that decided its frame"}
        regions: {type: array, items: {type: string}, description: Those that take part in it}
        timecode: {type: string, description: "The frame by the clock in the plant's time zone, as HH:MM:SS:FF"}
        dry_run: {const: true}
        resent: {const: true}
        who: {type: string}
        asked: {$ref: "#/components/schemas/Time"}
        settings:
          description: The activations of senders, and the audio delays, that were called off before their time
          type: array
          items:
            type: object
            required: [key, state, reason]
            properties:
              key: {type: string}
              state: {const: cancelled}
              reason: {type: string}
        rejected: {type: integer}
        routes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [destination, state, frame]
            properties:
              destination: {type: string}
              state: {enum: [accepted, rejected, cancelled, failed, unknown], description: "`unknown` while its region cannot be reached"}
              frame: {type: [integer, "null"]}
              renamed: {const: true, description: It was rescheduled to a later frame than the salvo's}
              reason: {type: string}
              replaced: {const: true, description: "It never played, since a later take cut first or on the same frame"}
              levels: &level_runs
                description: In a look-up, each level that the take sets. While it waits, `from` is a forecast
                type: array
                items:
                  type: object
                  required: [level, to, frame]
                  properties:
                    level: {type: string}
                    from: {type: [string, "null"], description: "Absent if a restart left it unknown"}
                    to: {type: [string, "null"]}
                    frame: {type: [integer, "null"], description: "From which it played, if it has"}
              withdrew:
                description: The takes that a lock found waiting
                type: array
                items:
                  type: object
                  required: [salvo, who, whole, state]
                  properties:
                    salvo: {type: string}
                    who: {type: string}
                    whole: {type: boolean, description: "The salvo required all its routes, so they all go"}
                    state: {enum: [accepted, cancelled], description: "`accepted` if the take still cut"}
              unconfirmed: {const: true, description: "A node has not said that it stopped the cancelled take"}
              fired: {const: true, description: "The cancelled take cut first, and is put back"}
              unchanged: {const: true, description: "A saved salvo made no cut here: it was locked, with those sources"}
              locked: {const: true, description: "A lock rejected it, or was overridden"}
    LockRequest:
      type: object
      additionalProperties: false
      required: [destinations]
      properties:
        id: *id
        destinations: &names {type: array, minItems: 1, items: {type: string}}
        reason: {type: string, maxLength: 256, description: "Required to lock, and not taken to unlock"}
        override: *override
    AcknowledgeRequest:
      type: object
      additionalProperties: false
      required: [destinations]
      properties:
        id: *id
        destinations: *names
    SaveRequest:
      type: object
      additionalProperties: false
      properties:
        id: *id
        routes: {$ref: "#/components/schemas/SalvoRequest/properties/routes"}
        current: {description: "In place of routes: all current ones, or those of these destinations", oneOf: [{const: true}, *names]}
        description: {type: string, maxLength: 256}
        require: {enum: [all, any], default: all}
        revision: {type: integer, description: "Refused unless it is still at this one; 0 if it must be new"}
    Date:
      type: string
      description: A date and time by the plant's clock, or in ISO 8601 with an offset, or SECONDS:NANOSECONDS
      examples: ["2027-03-01 19:45"]
    BookRequest:
      type: object
      additionalProperties: false
      description: A new one needs routes and an end, and starts now by default. In a change, what is left out stays
      properties:
        id: *id
        routes: {$ref: "#/components/schemas/SalvoRequest/properties/routes"}
        start: {$ref: "#/components/schemas/Date"}
        end: {$ref: "#/components/schemas/Date"}
        then: {type: [string, "null"], description: "The source that follows it, or null to disconnect"}
        description: {type: string, maxLength: 256}
        new: {type: boolean, description: Refused if a booking of that name has yet to end}
        override: {type: boolean, description: Even if it is another's}
        dry_run: {type: boolean}
    Booking:
      type: object
      required: [name, owner, status, start, end, local_start, local_end, description, then, routes]
      properties:
        name: {type: string}
        owner: {type: string}
        status: {enum: [booked, starting, started, ending, ended, missed, cancelled]}
        trouble: {type: string, description: "What has gone wrong, or will unless something changes"}
        start: {type: string, description: "SECONDS:NANOSECONDS"}
        end: {type: string}
        cancelled: {type: string}
        local_start: {type: string, description: "In ISO 8601, by the plant's clock"}
        local_end: {type: string}
        local_cancelled: {type: string}
        cancelled_by: {type: string}
        description: {type: string}
        then: {type: [string, "null"]}
        routes:
          type: array
          items:
            type: object
            required: [destination, levels, start, end]
            properties:
              destination: {type: string}
              levels: {type: object, additionalProperties: {type: [string, "null"]}}
              start: &step
                type: object
                required: [state]
                properties:
                  state: {enum: [waiting, sent, cut, left]}
                  time: {type: string, description: Of the cut}
                  salvo: {type: string}
                  reason: {type: string, description: "Why it waits, was left, or cut late"}
              end: *step
    FireRequest:
      type: object
      additionalProperties: false
      properties:
        id: *id
        frame: {type: integer}
        timecode: *timecode
        require: {enum: [all, any], description: As saved by default}
        force: {type: boolean}
        dry_run: {type: boolean}
        override: *override
        revision: {type: integer, description: Refused unless it is still at this one}
    UndoRequest:
      type: object
      additionalProperties: false
      properties:
        id: *id
        salvo: {type: string, description: Your last by default}
        require: {enum: [all, any], default: any}
        force: {type: boolean}
        dry_run: {type: boolean}
        override: *override
        destinations: *names
    Lock:
      type: object
      additionalProperties: false
      required: [owner, reason, since]
      properties:
        destination: {type: string}
        receiver_id: {type: string, description: Of a third-party receiver}
        owner: {type: string}
        reason: {type: string}
        since: {$ref: "#/components/schemas/Time"}
    Override:
      type: object
      additionalProperties: false
      required: [time, who, salvo, action, destination, owner, reason, since]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        who: {type: string}
        salvo: {type: string}
        action: *action
        destination: {type: string}
        owner: {type: string}
        reason: {type: string}
        since: {$ref: "#/components/schemas/Time"}
    Saved:
      type: object
      additionalProperties: false
      required: [name, description, require, count, revision, who, time]
      properties:
        keeps_levels: {const: true, description: "In a backup. Without it, `source` disconnects the levels that it lacks"}
        streams: {type: array, items: {type: integer}, description: "In a backup. It stands for the streams that spare inputs had when it was saved"}
        name: {type: string}
        description: {type: string}
        require: {enum: [all, any]}
        count: {type: integer}
        revision: {type: integer}
        who: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        routes: {$ref: "#/components/schemas/SalvoRequest/properties/routes"}
    Why:
      type: object
      additionalProperties: false
      required: [destination, time, status, summary, findings, events]
      properties:
        link_offset_ms: {$ref: "#/components/schemas/Destination/properties/link_offset_ms"}
        link_offset_auto: {$ref: "#/components/schemas/Destination/properties/link_offset_auto"}
        link_offset_change: {$ref: "#/components/schemas/Destination/properties/link_offset_change"}
        link_offset_needed_ms: {$ref: "#/components/schemas/Destination/properties/link_offset_needed_ms"}
        link_offset_reason: {$ref: "#/components/schemas/Destination/properties/link_offset_reason"}
        destination: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        status: {enum: [live, pending, degraded, failed, fallback, marked, stale, idle, unverified, unknown]}
        content_alarm: {$ref: "#/components/schemas/Source/properties/content_alarm"}
        summary: {type: string}
        findings:
          type: array
          items:
            type: object
            required: [cause, remedy]
            propertyNames: {enum: [level, hop, clock, cause, remedy]}
            additionalProperties: {type: string}
        events:
          type: array
          items:
            type: object
            required: [time, text]
            properties: {time: {$ref: "#/components/schemas/Time"}, text: {type: string}}
    Recent:
      description: A salvo's own members, and these
      type: object
      required: [id, outcome, frame, time, count, renamed, results]
      properties:
        count: {type: integer}
        destination: {type: string, description: "Its name, if there is just one"}
        renamed: {type: integer, description: How many routes were rescheduled to a later frame}
        results:
          type: object
          propertyNames: &result {enum: [waiting, cut, missed, unconfirmed, rejected, cancelled, failed, done, relayed, replaced, reverted, resumed]}
          additionalProperties: {type: integer}
        routes:
          type: array
          items: {type: object, required: [destination, state, frame, result], properties: {result: *result, levels: *level_runs}}
    AsRunLine:
      type: object
      additionalProperties: false
      required: [salvo, who, action, destination, level, from, to, frame, time, local_time, result]
      properties:
        salvo: {type: string}
        who: {type: string}
        action: {enum: [take, fire, undo, start, apply, outage, log]}
        destination: {type: string}
        level: {type: [string, "null"], description: Null if the take's levels are not on record}
        from: {type: [string, "null"], description: Null if unrouted}
        to: {type: [string, "null"]}
        frame: {type: [integer, "null"], description: "The first new frame, or else the one named"}
        time: {$ref: "#/components/schemas/Time"}
        local_time: {type: string, description: "YYYY-MM-DD HH:MM:SS:FF in the plant's time zone"}
        result:
          anyOf:
            - *result
            - {enum: [started, removed, marked, skipped, fallback, clear, unheard, heard, horizon, missing, more]}
        since: {$ref: "#/components/schemas/Time"}
        reason: {type: string}
    Plant:
      type: object
      additionalProperties: false
      required: [name, rate, frame, time, confirmed, revision, sources, destinations]
      properties:
        region: {type: string, description: "The one that answers, and that the counts are of"}
        regions: {type: array, items: {type: string}}
        name: {type: string}
        rate:
          type: object
          required: [numerator, denominator]
          additionalProperties: {type: integer}
        frame: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        confirmed: {type: boolean}
        revision: {type: integer}
        sources: {type: integer}
        destinations: {type: integer}
        edition: {type: integer, description: How many times the running plant has been changed}
        time_zone: {type: string, description: An IANA name}
        tai_offset: {type: integer, description: Seconds by which plant time is ahead of UTC}
    PlantFile:
      type: object
      required: [toml]
      properties:
        toml: {type: string}
        file_name: {type: string, description: For messages}
        files: {type: object, additionalProperties: {type: string}, description: The SDP files that it names}
    Destination:
      type: object
      additionalProperties: false
      required: [name, node, site, wanted, active, status, alignment, protection]
      properties:
        name: {type: string}
        label: {type: string}
        node: {type: string}
        region: {type: string}
        site: {type: string}
        wanted: {$ref: "#/components/schemas/Levels"}
        active: {$ref: "#/components/schemas/Levels"}
        put_back:
          $ref: "#/components/schemas/Levels"
          description: Of a third-party receiver, the route that gives it what it has now, if there is one
        status: {enum: [live, pending, degraded, failed, fallback, marked, stale, idle, unverified]}
        alignment: {enum: [none, proven, assumed, bounded, unaligned]}
        within_us: {type: integer, description: The most by which its levels can be apart if they are bounded}
        protection: {enum: [none, single, both]}
        reason: {type: string}
        link_offset_ms: {type: number, description: "In force. Events leave out this and the next four"}
        link_offset_auto: {const: true}
        link_offset_change:
          type: object
          description: The latest, which may be still to come
          additionalProperties: false
          properties:
            frame: {type: integer, description: The first that moves}
            time: {$ref: "#/components/schemas/Time"}
            from_ms: {type: number}
            to_ms: {type: number}
            settled_frame: {type: integer, description: The first that has the new offset}
            settled: {type: boolean}
        link_offset_needed_ms: {type: integer, description: To survive the wanted route's loss with one plane down}
        link_offset_reason: {type: string}
        twin: {type: string, description: The second node that plays it}
        lost_twin: {type: string, description: The one of its two nodes that would not carry it alone just now}
        loss_spells:
          type: object
          description: How often each plane's path has lost packets in the last 5 minutes, if either has. Losses under 3 s apart are one spell.
          required: [red, blue]
          properties:
            red: {type: integer}
            blue: {type: integer}
        lost_frames: {type: integer, description: "In the last 10 s, while it keeps losing them"}
        alarm: {type: string}
        fallback: {type: string, description: "The one that plays, whose sources are then in `active`"}
        fallbacks: {type: array, items: {type: string}, description: The best first}
        content_alarm: {$ref: "#/components/schemas/Source/properties/content_alarm"}
        number: {$ref: "#/components/schemas/Source/properties/number"}
        overbooked: {type: string, description: "A link of its route that is asked for more than its capacity"}
        lock: {$ref: "#/components/schemas/Lock"}
    Source:
      type: object
      additionalProperties: false
      required: [name, node, site, levels, status]
      properties:
        name: {type: string}
        label: {type: string}
        node: {type: string}
        region: {type: string}
        site: {type: string}
        levels: {type: array, items: {type: string}}
        status: {enum: [present, absent, unknown]}
        content_alarm: {type: string, description: "Silence, black or a frozen picture, with the source's name"}
        peaks_dbfs:
          type: object
          description: By level, each channel's peak in the last quarter second. Events leave it out
          additionalProperties: {type: array, items: {type: integer, minimum: -96, maximum: 0}}
        reason: {type: string, description: Only while its region cannot be reached}
        number: {type: integer, description: "By which panels know it, from 1. Only in a plant with panels or tally"}
        tally: {enum: [red, green, amber], description: "From the mixer, while a lamp is lit. Amber is red and green together"}
        tally_remembered: {const: true, description: "The mixer has not repeated it since every replica restarted"}
    Host:
      type: object
      additionalProperties: false
      required: [name, status, lines]
      properties:
        name: {type: string}
        status: {enum: [uninvited, invited, expired, joined, revoked]}
        expires_in_s: {type: integer, description: Of its invitation}
        invitation: {type: string}
        lines:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [hub, dial, plane, status, hub_told]
            properties:
              hub: {type: string}
              dial: {type: string}
              plane: {enum: [red, blue, both]}
              status: {enum: [up, narrow, down, unknown]}
              from: {type: string, description: The address and port that the hub last heard it from}
              hub_told: {type: boolean, description: The hub has the latest invitation or revocation}
    Process:
      type: object
      additionalProperties: false
      required: [name, role, site, status]
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        region: {type: string}
        site: {type: string}
        status: {enum: [alive, stale, isolated]}
        reason: {type: string, description: "Only if its region cannot be reached, or it is isolated: it reports, but can exchange no media with the rest"}
        leader: {type: boolean}
        version: {type: string, description: "Of the program, as the process last reported it"}
        drain: {enum: [draining, drained]}
        strain: {enum: [slow, full, overloaded, saturated, swamped], description: Only while the process is short of CPU time}
