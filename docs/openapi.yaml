openapi: 3.0.3
info:
  title: Meridian
  version: "1"
  description: >
    Every gateway serves this interface. Times are UTC, as in 2027-01-05T12:00:00.016667Z. Lists in a query are
    separated by commas. An answer that fails after its first 256 kB is cut off without its last chunk, so that it
    never looks whole. A user's client certificate works in place of a token, and a trial site needs neither to look.
servers:
  - url: /api/v1
security:
  - token: []
paths:
  /session:
    get:
      summary: Who the caller is, the site's pace, and the other gateways
      responses:
        "200":
          description: The session.
          content:
            application/json:
              schema:
                type: object
                required: [user, role, gateway, gateways, trial, frames_per_second, wait_ms, deadline_ms]
                properties:
                  user: {type: string}
                  role: {type: string, enum: [viewer, operator, administrator]}
                  token_expires: {type: string, nullable: true, description: When the caller's token does. Null for a certificate.}
                  gateway: {type: string}
                  retention_s: {type: number, description: 0 if nothing is deleted.}
                  gateways: {type: array, items: {type: string, format: uri}, description: Those of the whole grid.}
                  only_cells: {type: array, items: {type: integer}, description: From a gateway that serves only these.}
                  trial: {type: boolean}
                  frames_per_second: {type: integer}
                  wait_ms: {type: number}
                  deadline_ms: {type: number}
        default: {$ref: "#/components/responses/error"}
  /live:
    get:
      summary: The live stream, with one first record for each timestamp asked for
      parameters:
        - $ref: "#/components/parameters/buses"
        - $ref: "#/components/parameters/areas"
        - $ref: "#/components/parameters/cells"
        - $ref: "#/components/parameters/every"
        - $ref: "#/components/parameters/measurements"
        - $ref: "#/components/parameters/flows"
        - $ref: "#/components/parameters/angles"
        - $ref: "#/components/parameters/signals"
        - $ref: "#/components/parameters/format"
        - name: from
          in: query
          description: The timestamp at which a broken stream resumes. One that is over 60 s from the present is refused.
          schema: {type: string}
        - name: corrections
          in: query
          description: Also later and late versions from the stream's first timestamp on, and a record of type missed_corrections for those that the gateway missed. The stream ends if the client is too slow to take one.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/records"}
        default: {$ref: "#/components/responses/error"}
  /timeliness:
    get:
      summary: The gateway's clock, and the ages and skips of the last minute
      responses:
        "200":
          description: Ages are measured where records reach the gateway's HTTP thread.
          content:
            application/json:
              schema:
                type: object
                required: [now, estimates, skips]
                properties:
                  now: {$ref: "#/components/schemas/time"}
                  estimates: {type: integer}
                  skips: {type: integer, description: Timestamps at which any cell was skipped}
                  age_median_ms: {type: number}
                  age_worst_ms: {type: number}
                  last_skip:
                    type: object
                    properties:
                      time: {$ref: "#/components/schemas/time"}
                      by: {type: string}
                      reason: {type: string}
        default: {$ref: "#/components/responses/error"}
  /events:
    get:
      summary: The grid's events. With no parameter, up to 500 that are open or of the last day, the gravest first.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: "A search needs this and `to`."}
        - {name: to, in: query, schema: {type: string}}
        - {name: kinds, in: query, schema: {type: string}, description: "Such as generation-loss,island."}
        - {name: buses, in: query, schema: {type: string}, description: "Numbers or names, separated by commas."}
      responses:
        "200":
          description: The events, whose fields docs/reference/events.md describes.
          content:
            application/json:
              schema:
                type: object
                required: [events, complete, doubts, unwatched]
                properties:
                  events:
                    type: array
                    items: {type: object, required: [id, kind, time, raised, updated, severity, status, input, buses, text]}
                  complete: {type: boolean, description: Whether it surely has every saved event.}
                  doubts: {type: array, items: {type: string}}
                  unwatched:
                    type: array
                    description: Spans in which no gateway watched the whole grid.
                    items: {type: object, required: [from, to]}
                  watching: {type: boolean, description: "With no parameter: whether one does now."}
                  watched_until: {type: string, description: "With no parameter: the last timestamp that one is known to have watched."}
                  more: {type: integer, description: "With no parameter: how many are left out."}
        default: {$ref: "#/components/responses/error"}
  /incidents:
    get:
      summary: The incidents that are going on, and those that have ended, newest first and at most 200
      responses:
        "200":
          description: The incidents.
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/incident"}}
        default: {$ref: "#/components/responses/error"}
  /model:
    get:
      summary: The model in force, as columns
      parameters:
        - $ref: "#/components/parameters/time"
        - {name: hash, in: query, description: An estimate's model. Give that estimate's time too., schema: {type: string}}
        - {name: orders, in: query, description: "Without hash: whether branches are as the operator has switched them.", schema: {type: boolean, default: true}}
      responses:
        "200":
          description: Each table is an object of equally long arrays. Tables refer to each other by row, from 0.
          content:
            application/json:
              schema:
                type: object
                required: [hash, base_mva, nominal_hz, buses, branches, stations, channels]
                properties:
                  hash: {type: string}
                  base_mva: {type: number}
                  nominal_hz: {type: number}
                  covered_buses: {type: integer, description: About how many its stations determine when all report.}
                  buses: {type: object, required: [number, name, kv, area, cell, covered, zero_injection, x, "y"]}
                  branches: {type: object, required: [from, to, circuit, transformer, ratio, shift, in_service, rating_mva]}
                  stations: {type: object, required: [id, name, signed, concentrators]}
                  channels:
                    type: object
                    description: A voltage has the branch -1.
                    required: [station, name, bus, branch]
        default: {$ref: "#/components/responses/error"}
  /names:
    get:
      summary: Buses and stations by number, name or mRID, as docs/use/names.md describes. With neither list, it gives all.
      parameters:
        - {name: buses, in: query, description: "Numbers, names or mRIDs, separated by commas.", schema: {type: string}}
        - $ref: "#/components/parameters/stations"
        - $ref: "#/components/parameters/time"
        - {name: from, in: query, description: The start of a span., schema: {type: string}}
        - {name: to, in: query, description: The names of every model in that span count., schema: {type: string}}
      responses:
        "200":
          description: One entry for each word, in the order asked.
          content:
            application/json:
              schema:
                type: object
                required: [buses, stations]
                properties:
                  buses: {type: array, items: {type: object, required: [bus, name, kv]}}
                  stations: {type: array, items: {type: object, required: [station, name]}}
        default: {$ref: "#/components/responses/error"}
  /signals:
    get:
      summary: The site's named signals, as docs/use/signals.md describes
      responses:
        "200":
          description: Each has its inputs in today's model. One whose equipment that model lacks has no cells.
          content:
            application/json:
              schema:
                type: object
                required: [signals]
                properties:
                  signals:
                    type: array
                    items:
                      type: object
                      required: [name, kind, unit, cells]
                      properties:
                        kind: {type: string, enum: [angle, interface, injection, interchange]}
                        cells: {type: array, items: {type: integer}}
                        bus: {type: integer}
                        to_bus: {type: integer}
                        area: {type: integer}
                        branches: {type: array, items: {type: object, required: [bus, to_bus, circuit]}}
        default: {$ref: "#/components/responses/error"}
  /status:
    get:
      summary: Every node's health, as `meridian status --json` gives it, up to 3 s old
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [ready, nodes]
                properties:
                  ready: {type: boolean}
                  nodes: {type: array, items: {type: object, required: [name, role, machine, up, ready, detail]}}
        default: {$ref: "#/components/responses/error"}
  /estimates:
    get:
      summary: Every version of archived estimates, for one time or for up to 3,600 timestamps
      parameters:
        - $ref: "#/components/parameters/time"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/buses"
        - $ref: "#/components/parameters/areas"
        - $ref: "#/components/parameters/cells"
        - $ref: "#/components/parameters/every"
        - $ref: "#/components/parameters/measurements"
        - $ref: "#/components/parameters/flows"
        - $ref: "#/components/parameters/angles"
        - $ref: "#/components/parameters/signals"
        - name: format
          in: query
          description: tables takes only from, to, buses, quantities and corrections, and has no limit of 3,600 timestamps.
          schema: {type: string, enum: [json, binary, tables], default: json}
        - name: quantities
          in: query
          description: For tables, any of vm, va, sigma, bound, loose_bound, mw, mvar, vm_rest and va_rest, separated by commas.
          schema: {type: string, default: "vm,va"}
        - name: corrections
          in: query
          description: For tables, each timestamp's last version and not its first.
          schema: {type: boolean, default: true}
        - $ref: "#/components/parameters/allow_incomplete"
        - name: scatter
          in: query
          description: With every, takes a timestamp from anywhere in each step, so that no oscillation is aliased.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/records"}
        default: {$ref: "#/components/responses/error"}
  /readings:
    get:
      summary: Archived frames, as `meridian export` gives them. Only csv, signals and tables take channels and units.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/stations"
        - $ref: "#/components/parameters/channels"
        - $ref: "#/components/parameters/allow_incomplete"
        - $ref: "#/components/parameters/units"
        - {name: format, in: query, schema: {type: string, enum: [csv, signals, frames, c37118, binary, tables], default: csv}}
        - name: quantities
          in: query
          description: For tables, any of magnitude, angle, mw, mvar, hz and hz_per_s, separated by commas.
          schema: {type: string, default: "magnitude,angle"}
      responses:
        "200":
          description: The export.
          content:
            text/csv: {schema: {type: string}}
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/error"}
  /trend:
    get:
      summary: The least, mean and greatest of archived readings and estimated buses over equal intervals
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/stations"
        - $ref: "#/components/parameters/channels"
        - $ref: "#/components/parameters/units"
        - {name: buses, in: query, description: Bus numbers or names. Readings then come only if they are named too., schema: {type: string}}
        - $ref: "#/components/parameters/signals"
        - {name: points, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 600}}
      responses:
        "200":
          description: Magnitudes are in the units asked for, angles in degrees, frequencies in hertz and power in MW.
          content:
            application/json:
              schema:
                type: object
                required: [from, step_s, series, doubts]
                properties:
                  from: {$ref: "#/components/schemas/time"}
                  step_s: {type: number}
                  doubts: {$ref: "#/components/schemas/doubts"}
                  series:
                    type: array
                    items:
                      type: object
                      description: It has a bus or a signal and the last three counts, or a station, a channel and the four before.
                      required: [quantity, minimum, mean, maximum, count, missing]
                      properties:
                        bus: {type: integer}
                        station: {type: integer}
                        channel: {type: string, description: Empty for the station's frequency.}
                        signal: {type: string}
                        quantity: {type: string, enum: [magnitude, angle, frequency, power]}
                        minimum: {$ref: "#/components/schemas/points"}
                        mean: {$ref: "#/components/schemas/points"}
                        maximum: {$ref: "#/components/schemas/points"}
                        count: {type: array, items: {type: integer}}
                        missing: {type: array, items: {type: integer}}
                        left_out: {type: array, items: {type: integer}}
                        late: {type: array, items: {type: integer}}
                        unconfirmed: {type: array, items: {type: integer}}
                        unlisted: {type: array, items: {type: integer}}
                        unobservable: {type: array, items: {type: integer}}
                        contested: {type: array, items: {type: integer}}
                        unchecked: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/error"}
  /completeness:
    get:
      summary: How many of each station's frames are in the archive, and how late they came
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/stations"
      responses:
        "200":
          description: An entry for each station.
          content:
            application/json:
              schema:
                type: object
                required: [stations, doubts]
                properties:
                  doubts: {$ref: "#/components/schemas/doubts"}
                  stations:
                    type: array
                    items:
                      type: object
                      required: [station, due, present, unusable, conflicts, late, longest_gap_s,
                                 delay_median_ms, delay_p99_ms]
        default: {$ref: "#/components/responses/error"}
  /topology:
    get:
      summary: An estimate's switching state, and where the readings disagree with it
      parameters:
        - $ref: "#/components/parameters/time"
        - {name: substation, in: query, description: Its name or mRID. It gives all its points and nodes., schema: {type: string}}
        - {name: all, in: query, description: Also the points that are as the model has them., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: See docs/reference/scada.md.
          content:
            application/json:
              schema:
                type: object
                required: [time, model, switching, feed, points, substations, sections, disagreements]
                properties:
                  feed: {type: object, nullable: true, required: [heard, stale]}
                  missing_cells: {type: array, items: {type: integer}}
                  points: {type: array, items: {type: object, required: [kind, name, from, to, source, quality, time]}}
                  nodes: {type: array, items: {type: object, required: [number, name, kv, bus_bar, bus]}}
                  disagreements: {type: array, items: {type: object, required: [kind, name, reported, readings]}}
        default: {$ref: "#/components/responses/error"}
    post:
      summary: A scan or a batch of changes from SCADA, of up to 16 MB
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [points]
              properties:
                time: {type: string, description: For the points that have none. The default is now.}
                stale_after_s: {type: number, minimum: 0, maximum: 86400, default: 60, description: "At least 1, or 0 if this request doesn't vouch for the feed."}
                points:
                  type: array
                  items:
                    type: object
                    description: An id or a branch, and one of closed, position and ratio.
                    properties:
                      id: {type: string, description: "An mRID, a name, or SUBSTATION/NAME."}
                      bus: {type: integer}
                      to_bus: {type: integer}
                      circuit: {type: string}
                      closed: {type: boolean, nullable: true}
                      position: {type: integer, description: "A tap changer's step, or a shunt's sections."}
                      ratio: {type: number, description: Only in a bus-branch model.}
                      quality: {type: string, enum: [good, doubtful, invalid], default: good}
                      time: {type: string}
      responses:
        "200":
          description: Three stores of every shard have synced the reports.
          content:
            application/json:
              schema: {type: object, required: [saved, ahead_of_clock, unknown_count, unknown, overruled]}
        default: {$ref: "#/components/responses/error"}
  /analogs:
    get:
      summary: SCADA's analogs that arrived in the ten seconds up to a time
      parameters:
        - $ref: "#/components/parameters/time"
      responses:
        "200":
          description: As analogs.csv. One that wasn't good has no value. See docs/use/scan-state.md.
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/error"}
    post:
      summary: SCADA's MW, Mvar and kV, as analogs.csv of up to 16 MB
      requestBody:
        required: true
        content:
          text/csv:
            schema: {type: string}
      responses:
        "200":
          description: Three stores have synced them. Rows that the model lacks, or that are dated ahead, are left out.
          content:
            application/json:
              schema: {type: object, required: [saved, ahead_of_clock, unknown_count, unknown]}
        "429": {$ref: "#/components/responses/error"}
        default: {$ref: "#/components/responses/error"}
  /scan:
    get:
      summary: The last scan state at or before a time
      parameters:
        - $ref: "#/components/parameters/time"
      responses:
        "200":
          description: A record of `meridian watch --scans --json`. One that is skipped has only a time and a reason.
          content:
            application/json:
              schema:
                type: object
                required: [type, time]
                properties:
                  type: {type: string, enum: [scan, skipped]}
                  buses: {type: array, items: {type: object, required: [bus, status]}}
                  measurements: {type: array, items: {type: object, required: [verdict, reason]}}
        default: {$ref: "#/components/responses/error"}
  /changes:
    get:
      summary: The audit record, newest first
      parameters:
        - {name: last, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: The changes.
          content:
            application/json:
              schema:
                type: array
                items: {type: object, required: [id, time, user, role, signer, serial, note, actions]}
        default: {$ref: "#/components/responses/error"}
    post:
      summary: An operator's action
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [action]
              properties:
                action: {type: string, enum: [acknowledge, switch, tap, add_angle, remove_signal, drain, ban]}
                note: {type: string}
                incident: {type: string, description: "acknowledge: the incident's id."}
                event: {type: string, description: "acknowledge: an event's id, in place of that."}
                id: {type: string, description: "switch: a switch's mRID or name, in place of a branch."}
                bus: {type: integer, description: "switch and tap: one end of the branch. add_angle: the angle is this bus's less to_bus's."}
                name: {type: string, description: "add_angle and remove_signal: the signal's name."}
                to_bus: {type: integer}
                circuit: {type: string}
                time: {type: string, description: "switch and tap: when it takes effect. The default is 3 s from now."}
                closed: {type: boolean, nullable: true, description: "switch: null gives the say back to the model."}
                tap: {type: number, nullable: true}
                shift_degrees: {type: number, nullable: true}
                concentrator: {type: string, description: "drain and ban: its name."}
                "on": {type: boolean, default: true, description: "drain and ban: false undoes it."}
      responses:
        "200":
          description: Three stores and three estimators hold the change.
          content:
            application/json:
              schema: {type: object, required: [id], properties: {id: {type: string}}}
        "403": {description: A viewer can't change anything.}
        "409": {description: The site's rules refuse the change.}
        "415": {description: The body is not application/json.}
        "503": {description: Too few nodes answer. Nothing has changed.}
        "504": {description: The change was sent but not confirmed. It may still take effect.}
        default: {$ref: "#/components/responses/error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: From `meridian user add SITE NAME --token`.}
  parameters:
    units: {name: units, in: query, description: Per unit or volts and amperes., schema: {type: string, enum: [pu, si], default: pu}}
    time: {name: time, in: query, description: The nearest timestamp is taken., schema: {type: string}}
    from: {name: from, in: query, schema: {type: string}}
    to: {name: to, in: query, description: Not included., schema: {type: string}}
    buses:
      {name: buses, in: query, description: "all, none, or bus numbers and names. The default is all, or none with areas.",
       schema: {type: string}}
    areas: {name: areas, in: query, description: Adds every bus of these areas., schema: {type: string}}
    cells: {name: cells, in: query, description: "Only these cells, and only their buses.", schema: {type: string}}
    stations: {name: stations, in: query, description: Station ids or names. The default is all., schema: {type: string}}
    channels: {name: channels, in: query, description: Channel names. The default is all., schema: {type: string}}
    every:
      {name: every, in: query, description: Only slots that are a multiple of this.,
       schema: {type: integer, minimum: 1, default: 1}}
    measurements:
      {name: measurements, in: query, description: Whether to name what was not plainly used.,
       schema: {type: boolean, default: true}}
    flows:
      {name: flows, in: query, description: Adds MW and Mvar on the branches at the chosen buses.,
       schema: {type: boolean, default: false}}
    angles:
      {name: angles, in: query, description: "A reference bus, then the buses to compare with it. JSON only.",
       schema: {type: string}}
    signals:
      {name: signals, in: query, description: "Names of the site's signals, or all. JSON only.", schema: {type: string}}
    format: {name: format, in: query, schema: {type: string, enum: [json, binary], default: json}}
    allow_incomplete:
      {name: allow_incomplete, in: query, description: Answer even if too few stores do.,
       schema: {type: boolean, default: false}}
  responses:
    records:
      description: One JSON record a line, or the messages of the binary feed.
      content:
        application/x-ndjson:
          schema:
            oneOf: [{$ref: "#/components/schemas/estimate"}, {$ref: "#/components/schemas/skip"}]
        application/octet-stream: {schema: {type: string, format: binary}}
    error:
      description: 400 for a wrong request, 401 without a valid credential, and 503 when busy, cut off or short of stores.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
  schemas:
    time: {type: string, format: date-time}
    status: {type: string, enum: [anchored, checked, unchecked, contested, unobservable]}
    points: {type: array, items: {type: number, nullable: true}}
    doubts: {type: array, description: Why the answer may be incomplete., items: {type: string}}
    skip:
      type: object
      required: [type, time, by, reason]
      properties:
        type: {type: string, enum: [skipped]}
        time: {$ref: "#/components/schemas/time"}
        by: {type: string}
        reason: {type: string}
    estimate:
      type: object
      required: [type, time, version, digest, estimator, model, counts, frequencies, measurements, buses]
      properties:
        type: {type: string, enum: [estimate]}
        time: {$ref: "#/components/schemas/time"}
        version: {type: integer}
        correction: {type: boolean}
        late: {type: boolean}
        digest: {type: string}
        estimator: {type: string}
        model: {type: string}
        cells:
          type: array
          description: Only on a site of several cells. A skipped cell has no buses in the record.
          items:
            type: object
            required: [cell]
            properties:
              cell: {type: integer}
              version: {type: integer}
              digest: {type: string}
              estimator: {type: string}
              skipped: {type: string, description: The reason.}
              by: {type: string}
        counts: {type: object, additionalProperties: {type: integer}}
        frequencies:
          type: array
          items:
            type: object
            required: [area, status, hz, hz_per_s]
        switching: {type: string, description: "The digest of the switching state, unless all is as the model has it."}
        sections:
          type: array
          description: The parts that have split from buses.
          items: {type: object, required: [number, bus, status]}
        islands:
          type: array
          description: The parts of areas that have split. One with no buses is the rest of its area.
          items:
            type: object
            required: [area, status, hz, hz_per_s]
            properties:
              buses: {type: array, items: {type: integer}}
        taps:
          type: array
          description: The tap changers between the chosen buses. One whose flow no reading shows has no setting.
          items:
            type: object
            required: [bus, to_bus, circuit]
            properties:
              ratio: {type: number}
              shift: {type: number, description: In degrees.}
        measurements:
          type: array
          items:
            type: object
            required: [verdict, reason]
            properties:
              station: {type: integer}
              channel: {type: string}
              breaker: {type: string}
              branch: {type: string}
              concentrator: {type: string}
              cell: {type: integer}
              verdict: {type: string, enum: [excluded, flagged, missing]}
              reason: {type: string}
        buses:
          type: array
          items:
            type: object
            required: [bus, status]
            properties:
              bus: {type: integer}
              status: {$ref: "#/components/schemas/status"}
              vm: {type: number}
              va: {type: number}
              sigma: {type: number}
              bound: {type: number}
              loose_bound: {type: number}
              dead: {type: boolean}
              name: {type: string}
        flows:
          type: array
          items:
            type: object
            description: The power into the branch at `bus`. None if it is open or an end has no value.
            required: [bus, to_bus, circuit, status]
            properties:
              status: {$ref: "#/components/schemas/status"}
              open: {type: boolean}
              mw: {type: number}
              mvar: {type: number}
              ratio: {type: number, description: "A tap changer's, as estimated."}
              shift: {type: number, description: In degrees.}
        angles:
          type: array
          items:
            type: object
            required: [bus, reference, status]
            properties:
              status: {$ref: "#/components/schemas/status"}
              degrees: {type: number}
        signals:
          type: array
          items:
            type: object
            required: [name, status, unit]
            properties:
              status: {$ref: "#/components/schemas/status"}
              value: {type: number}
    incident:
      type: object
      required: [id, kind, open, start, last_seen, areas, stations, others, recovered, reasons]
      properties:
        id: {type: string, description: It changes when the incident grows.}
        kind: {type: string, enum: [likely attack, sensor or forgery, clock, link, model, concentrator]}
        open: {type: boolean}
        start: {$ref: "#/components/schemas/time"}
        last_seen: {$ref: "#/components/schemas/time"}
        areas: {type: array, items: {type: integer}}
        stations: {type: array, description: "While it is open, those still affected.", items: {type: integer}}
        others: {type: array, description: "Branches, zero injections and concentrators.", items: {type: string}}
        recovered: {type: integer}
        reasons: {type: array, description: The commonest first., items: {type: string}}
        acknowledged: {type: object, required: [by, time, note]}
