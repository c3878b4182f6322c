openapi: 3.1.0
info:
  title: Keel
  version: "1"
  description: Every host serves all of this. guide/http-api.md has the rules for clients, and the errors.
servers:
  - url: https://{api_address}
    variables: {api_address: {default: "127.0.0.1:7401"}}
security: [{certificate: []}]

paths:
  /v1/vms/{vm}/inbox/{client}/{number}:
    parameters:
      - $ref: "#/components/parameters/vm"
      - $ref: "#/components/parameters/client"
      - {name: number, in: path, required: true, schema: {type: integer, minimum: 1, maximum: 18446744073709551615}}
    put:
      operationId: submit
      summary: Give the guest a request exactly once, and get its committed reply
      parameters:
        - {name: method, in: query, description: For a VM with an HTTP port, schema: {type: string, default: POST}}
        - {name: path, in: query, description: For a VM with an HTTP port, schema: {type: string, default: /}}
        - {name: content_type, in: query, description: For a VM with an HTTP port, schema: {type: string}}
        - {name: Keel-Vm-Id, in: header, description: No other VM of that name runs it. Required if the name has had an earlier VM, schema: {type: string}}
        - {name: Keel-Awaits, in: header, description: The numbers whose replies the sender awaits, schema: {type: string}}
        - {name: Keel-Tag, in: header, description: The same number with another tag is a conflict, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200":
          description: The guest's reply
          headers:
            Keel-Primary: {schema: {type: string}}
            Keel-Primary-Address: {schema: {type: string}}
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/inbox/{client}/{number}/trace:
    parameters:
      - $ref: "#/components/parameters/vm"
      - $ref: "#/components/parameters/client"
      - {name: number, in: path, required: true, schema: {type: integer, minimum: 1, maximum: 18446744073709551615}}
    get:
      operationId: trace
      summary: What became of a request, without running it
      parameters:
        - {name: owner, in: query, description: "For the client `keel`: whose request", schema: {type: string}}
      responses:
        "200":
          description: Its committed state, and what each of the VM's hosts saw while it was the primary
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {$ref: "#/components/schemas/Name"}
                  client: {$ref: "#/components/schemas/Client"}
                  number: {type: integer}
                  owner: {type: [string, "null"]}
                  state: {enum: [not_run, queued, taken, replied, abandoned, too_old, unknown]}
                  doubt: {type: [string, "null"], description: Why the state is unknown}
                  reply: {type: [string, "null"]}
                  reply_base64: {type: [string, "null"]}
                  swaps:
                    type: array
                    description: Those that the VM's state still ties to it
                    items:
                      type: object
                      properties:
                        outlet: {type: string}
                        number: {type: integer}
                        key: {type: string}
                        alone: {type: boolean, description: The guest had no other request open}
                        swapped: {type: [boolean, "null"], description: Null until the guest has taken the outcome}
                  sightings: {type: array, items: {$ref: "#/components/schemas/Sighting"}}
                  silent_hosts: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/inbox:
    parameters: [{$ref: "#/components/parameters/vm"}]
    get:
      operationId: listClients
      summary: List a VM's clients, 1,000 at a time
      parameters:
        - {name: after, in: query, description: "The `next` of the page before", schema: {type: string}}
      responses:
        "200":
          description: A page of clients
          content:
            application/json:
              schema:
                type: object
                properties:
                  next: {type: [string, "null"]}
                  clients:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {$ref: "#/components/schemas/Name"}
                        owner: {type: [string, "null"]}
                        last_number: {type: [integer, "null"]}
                        floor: {type: [integer, "null"]}
                        replies: {type: integer}
                        open_requests: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/inbox/{client}:
    parameters: [{$ref: "#/components/parameters/vm"}, {$ref: "#/components/parameters/client"}]
    delete:
      operationId: forgetClient
      summary: Forget a client's owner and replies. Its numbers stay used
      responses: &done
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: assignClient
      summary: Give a client's name, with its numbers and replies, to a certificate's holder
      description: >-
        It may be a name that nobody has used yet. 409 while the client has requests open.
      parameters:
        - {name: owner, in: query, required: true, example: "client:branch-7", schema: {type: string}}
      responses: *done
  /v1/vms/{vm}/id:
    parameters: [{$ref: "#/components/parameters/vm"}]
    get:
      operationId: identifyVm
      summary: Get the id of the VM that has this name, which its clients may do too
      parameters:
        - {name: Keel-Client, in: header, description: Give this client's numbers too, schema: {type: string}}
        - {name: Keel-Awaits, in: header, description: As on a request, schema: {type: string}}
      responses:
        "200":
          description: For the header Keel-Vm-Id
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {$ref: "#/components/schemas/Name"}
                  id: {type: string}
                  time_ns: {type: integer, description: By this host's clock}
                  floor: {type: integer, description: "With Keel-Client, that name's floor, or 0"}
                  last_number: {type: integer, description: "With Keel-Client, new numbers must be above this"}
                  name_reused: {type: boolean, description: "With Keel-Client, whether an earlier VM may have had this name"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/requests:
    parameters: [{$ref: "#/components/parameters/vm"}]
    get:
      operationId: listRequests
      summary: List the requests that a VM has not answered
      description: >-
        Ages start again at a failover.
      responses:
        "200":
          description: The oldest first
          content:
            application/json:
              schema:
                type: object
                properties:
                  requests:
                    type: array
                    items:
                      type: object
                      properties:
                        client: {$ref: "#/components/schemas/Client"}
                        number: {type: integer}
                        owner: {type: [string, "null"]}
                        state: {enum: [queued, taken]}
                        key: {type: [string, "null"], description: Its idempotency key}
                        request: {type: [string, "null"], description: "Its method and path, if they are short and this primary admitted it"}
                        age_ms: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/trace:
    parameters: [{$ref: "#/components/parameters/vm"}]
    get:
      operationId: traceKey
      summary: The requests and calls that a VM has under an idempotency key
      parameters: [{name: key, in: query, required: true, schema: {type: string, minLength: 1, maxLength: 1024}}]
      responses:
        "200":
          description: Empty lists do not show that nothing has run
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {type: string}
                  primary: {type: string}
                  gap: {type: [string, "null"], description: Why the VM may not know of all that has run under its name}
                  requests:
                    type: array
                    items:
                      type: object
                      properties:
                        hostname: {type: string}
                        state: {enum: [queued, taken, replied, abandoned]}
                        request: {type: [string, "null"]}
                        status: {type: [integer, "null"]}
                  calls:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: [string, "null"]}
                        outlet: {type: string}
                        state: {enum: [open, in_doubt, ran, refused, not_sent, unknown]}
                        request: {type: [string, "null"]}
                        status: {type: [integer, "null"]}
                        why: {type: [string, "null"]}
                        earlier_attempts: {type: integer}
                        attempts:
                          type: array
                          items:
                            type: object
                            properties:
                              time_ns: {type: integer}
                              result: {enum: [answered, not_sent, unknown]}
                              status: {type: [integer, "null"]}
                              why: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/abandon:
    parameters: [{$ref: "#/components/parameters/vm"}]
    post:
      operationId: abandonRequests
      summary: End the open requests of a client or an owner
      description: >-
        It needs `client` or `owner`, and gives `vm` and the count `abandoned`, in which a repeat leaves out those
        already ended. A request that the guest had not taken never runs.
      parameters:
        - {name: client, in: query, schema: {$ref: "#/components/schemas/Client"}}
        - {name: owner, in: query, example: "client:branch-7", schema: {type: string}}
        - {name: number, in: query, schema: {type: integer}}
      responses: *done
  /v1/vms/{vm}/old-names-settled:
    parameters: [{$ref: "#/components/parameters/vm"}]
    post:
      operationId: settleOldNames
      summary: Confirm that no other holder will repeat a request of a name that an older release retired
      responses: *done

  /v1/vms:
    get:
      operationId: listVms
      summary: List the VMs
      parameters:
        - name: brief
          in: query
          description: >-
            Only name, state, reason, primary, generation, protected, id, exit, program, labels, usage, old_kernel,
            restarting, restart_failure, in_doubt, has_paid, ever_paid, undeclared_payer,
            owed_swaps, held, open_requests, queued_requests, stuck_requests,
            concurrency, places and rollout_fence, with members' names as `replicas`, `suspects` and `out`
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: By name
          content:
            application/json:
              schema:
                type: object
                properties:
                  vms: {type: array, items: {$ref: "#/components/schemas/Vm"}, description: Unless brief}
                  unexplained: {type: array, items: {$ref: "#/components/schemas/ReplicaSet"}}
                  lease_store_error: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}:
    parameters: &vm [{$ref: "#/components/parameters/vm"}]
    put:
      operationId: createVm
      summary: Create a VM from the program in the body
      description: >-
        201, or 200 for a repeat, which has the same `request`, program, sizes, arguments, variables and port. Otherwise
        a name in use is a conflict. So is a repeat after its VM was deleted, so give each create a new `request`.
        `hosts` names three, the primary first.
      parameters: &create
        - {name: memory_mib, in: query, required: true, schema: {type: integer, minimum: 8, maximum: 65536}}
        - {name: disk_mib, in: query, schema: {type: integer, minimum: 0, maximum: 262144, default: 0}}
        - {name: key_room_mib, in: query, schema: {type: integer, minimum: 8, maximum: 16384}}
        - $ref: "#/components/parameters/args"
        - $ref: "#/components/parameters/argv"
        - $ref: "#/components/parameters/env"
        - $ref: "#/components/parameters/secrets"
        - $ref: "#/components/parameters/labels"
        - {name: concurrency, in: query, schema: {type: integer, minimum: 0, maximum: 2048, default: 0}}
        - $ref: "#/components/parameters/http"
        - $ref: "#/components/parameters/outlets"
        - $ref: "#/components/parameters/restart"
        - $ref: "#/components/parameters/health"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/run"
        - $ref: "#/components/parameters/reconciles"
        - $ref: "#/components/parameters/safe_to_end"
        - $ref: "#/components/parameters/own_grace_ms"
        - $ref: "#/components/parameters/program"
        - $ref: "#/components/parameters/up_after_ms"
        - $ref: "#/components/parameters/start_within_ms"
        - {name: hosts, in: query, explode: false, schema: {$ref: "#/components/schemas/Names"}}
        - {name: prefer_site, in: query, schema: {$ref: "#/components/schemas/Name"}}
        - $ref: "#/components/parameters/listen"
        - $ref: "#/components/parameters/connect"
        - $ref: "#/components/parameters/address"
        - {name: request, in: query, description: Tells a repeat from a second create, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses: &created
        "200": {$ref: "#/components/responses/Recorded"}
        "201": {$ref: "#/components/responses/Recorded"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: showVm
      summary: Show a VM
      parameters: [{name: salt, in: query, description: Adds `program.secrets_sha256`, schema: {type: string}}]
      responses:
        "200": {description: The VM, content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteVm
      summary: Delete a VM and its replicas
      description: >-
        With `id`, only the VM with that id. Even if it finds none, no create of the name that is under way lands
        afterwards. Without `accept_loss`, it is refused if a swap or a call is unanswered, owed or in doubt.
      parameters:
        - {name: id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: accept_loss, in: query, schema: {type: boolean}}
        - {name: labels, in: query, description: Only if this JSON object has exactly the VM's labels, schema: {type: string}}
      responses: &recorded
        "200": {$ref: "#/components/responses/Recorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/root:
    parameters: *vm
    put:
      operationId: createVmWithRoot
      summary: Create a VM from the tar archive in the body
      description: >-
        The archive is not compressed. It needs `disk_mib` and `program`.
      parameters: *create
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses: *created
  /v1/vms/{vm}/stop:
    parameters: *vm
    post: {operationId: stopVm, summary: Suspend the guest, responses: *recorded}
  /v1/vms/{vm}/start:
    parameters: *vm
    post: {operationId: startVm, summary: Resume the guest, responses: *recorded}
  /v1/vms/{vm}/restart:
    parameters: *vm
    post:
      operationId: restartVm
      summary: Start the program in the body afresh, keeping the disk, stream and inbox
      description: >-
        With `back`, the answer's `tightened_hostnames` are those whose settings it made stricter.
        It answers when the new program is up and committed, or with 409 and a reason if that failed. Settings that are
        not given stay as they are. For a VM with files, the body is a new root or empty, and `program` is needed. If
        `request`, the program, the arguments, the variables and the port are those of an earlier restart of the VM,
        nothing is done, and the answer is that restart's. `back` does nothing if the VM runs that release, and gets 409
        if it is not kept.
      parameters:
        - $ref: "#/components/parameters/args"
        - $ref: "#/components/parameters/argv"
        - $ref: "#/components/parameters/env"
        - $ref: "#/components/parameters/secrets"
        - {name: once, in: query, description: Answer 409 for a job without a `run`, schema: {type: boolean, default: false}}
        - {name: kill, in: query, description: "End an unfinished job, a program that may be in the middle of a transfer, or a stopped one that cannot end by itself", schema: {type: boolean, default: false}}
        - {name: probe, in: query, description: Only rehearse the release that `back` names and send it a request, schema: {type: boolean, default: false}}
        - {name: rollout, in: query, description: The revision of the rollout that sends it, schema: {type: integer, minimum: 0}}
        - {name: spare_requests, in: query, description: Answer 429 instead of abandoning a request, schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/http"
        - $ref: "#/components/parameters/outlets"
        - $ref: "#/components/parameters/restart"
        - $ref: "#/components/parameters/health"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/run"
        - $ref: "#/components/parameters/reconciles"
        - $ref: "#/components/parameters/safe_to_end"
        - $ref: "#/components/parameters/own_grace_ms"
        - $ref: "#/components/parameters/program"
        - $ref: "#/components/parameters/up_after_ms"
        - $ref: "#/components/parameters/start_within_ms"
        - {name: grace_ms, in: query, description: From SIGTERM until the old program is killed if that is safe, schema: {type: integer, minimum: 0, maximum: 3600000, default: 30000}}
        - {name: back, in: query, description: A kept release to start in place of the body, schema: {type: integer}}
        - {name: finish_within_ms, in: query, description: With it the old program is ended even if it may be in the middle of a transfer, schema: {type: integer, minimum: 0, maximum: 3600000, default: 5000}}
        - {name: keep, in: query, description: "With `back`: a JSON list of paths at or below which the guest's files stay", schema: {type: string}}
        - {name: overwrite, in: query, description: "With `back`: a JSON list of paths at which the guest's files give way", schema: {type: string}}
        - $ref: "#/components/parameters/listen"
        - $ref: "#/components/parameters/connect"
        - {name: old_restarts_settled, in: query, description: Confirms for good that no restart from below level 8 will be repeated, schema: {type: boolean, default: false}}
        - {name: whole_root, in: query, description: Remove the old release's files that the root lacks, schema: {type: boolean, default: false}}
        - {name: root, in: query, description: The id of the root of which the body holds the differences, schema: {type: string}}
        - {name: request, in: query, description: Tells a repeat from a second restart, schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses: *recorded
  /v1/vms/{vm}/declare:
    parameters: *vm
    post:
      operationId: declareProgram
      summary: Change the present program's declarations, with no restart
      parameters:
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/run"
        - $ref: "#/components/parameters/reconciles"
        - $ref: "#/components/parameters/safe_to_end"
        - $ref: "#/components/parameters/own_grace_ms"
      responses: *recorded
  /v1/vms/{vm}/calls:
    parameters: *vm
    get:
      operationId: listCalls
      summary: List its calls to HTTP outlets that are open or in doubt
      responses:
        "200":
          description: The oldest first
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {$ref: "#/components/schemas/Name"}
                  held: {type: boolean, description: It may have made calls that it has forgotten}
                  calls:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        outlet: {type: string}
                        state: {enum: [open, in_doubt]}
                        why: {type: string}
                        key: {type: [string, "null"]}
                        method: {type: string}
                        path: {type: string, description: "With its query, after the outlet's own"}
                        headers: {type: array, items: {type: object, properties: {name: {type: string}, value: {type: string}}}}
                        body: {type: string}
                        body_base64: {type: string}
                        status: {type: [integer, "null"], description: The last that the service gave}
                        senders: {type: array, description: The hosts that may have sent it, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: resolveCall
      summary: Take a call in doubt off the list, or give up an open one
      description: It needs `resolve` with `as`, or `give_up` alone. That waits up to 10 minutes for the running attempt.
      parameters:
        - {name: give_up, in: query, description: An open call's id, schema: {type: string}}
        - {name: resolve, in: query, description: The id of a call in doubt, schema: {type: string}}
        - {name: as, in: query, schema: {enum: [sent, not-sent]}}
        - {name: without_proof, in: query, description: Allows not-sent although Keel cannot tell how an attempt ended, schema: {type: boolean}}
      responses:
        "200":
          description: That is committed
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {type: string}
                  id: {type: string}
                  resolved: {enum: [sent, not-sent]}
                  state: {enum: [in_doubt, not_sent, answered, dropped], description: "Of a call that was given up. `dropped`: it was no payment"}
                  status: {type: [integer, "null"], description: That its running attempt got}
        "409": {$ref: "#/components/responses/Error", description: "It is not in doubt, cannot be resolved in that way, or is not open"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/swaps:
    parameters: *vm
    get:
      operationId: listOwedSwaps
      summary: List the swaps whose outcomes its programs have not had
      responses: &owed
        "200":
          description: By rising id
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {$ref: "#/components/schemas/Name"}
                  through: {type: integer, description: "The id that acknowledges them all, and every payment that the running program has made so far"}
                  held: {type: boolean}
                  swaps:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer}
                        program: {enum: [ended, read, present], description: "`read`: a program that has ended was given the outcome"}
                        outlet: {type: string}
                        number: {type: [integer, "null"], description: The program's own}
                        outcome: {enum: [made, refused, open, answered, in_doubt]}
                        key: {type: string}
                        key_base64: {type: string}
                        value: {type: string, description: Its first 256 bytes}
                        value_base64: {type: string}
                        value_size: {type: integer}
                        unlisted: {type: integer, description: The entry only stands for up to so many swaps}
                        unreported: {type: boolean, description: An old kernel made those}
                        tcp: {type: string, description: "With `unlisted`: the entry is about TCP, and this says what may be lost"}
                        fetch: {type: boolean, description: "False for a call that must not be repeated to fetch its response, since it could be sent again"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: acknowledgeSwaps
      summary: Take swaps off that list
      description: It needs one of the two parameters.
      parameters:
        - {name: acknowledge, in: query, description: All up to this id, schema: {type: integer, minimum: 0}}
        - {name: acknowledge_only, in: query, description: "Up to 1,024 ids, with commas between", schema: {type: string}}
      responses: *owed
  /v1/vms/{vm}/files:
    parameters: *vm
    post:
      operationId: compareFiles
      summary: List a VM's files, or compare a root with them, in a binary form that is for keel alone
      parameters: [{name: compare, in: query, schema: {type: boolean, default: false}}]
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {description: The answer, content: {application/octet-stream: {}}}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/file:
    parameters: &path_in_vm
      - $ref: "#/components/parameters/vm"
      - {name: path, in: query, required: true, schema: {type: string, pattern: "^/"}}
    put:
      operationId: writeFile
      summary: Copy a file into a running VM, atomically and once
      parameters:
        - &copy_name {name: name, in: query, description: "If `path` is a folder, the copy goes under this name in it", schema: {type: string}}
        - &copy_request {name: request, in: query, description: Tells a repeat from a second copy, schema: {type: string}}
        - &copies_settled {name: old_copies_settled, in: query, description: Confirms for good that no copy which release 0.5.0 made will be repeated, schema: {type: boolean, default: false}}
        - {name: mode, in: query, description: Octal, schema: {type: string, default: "644"}}
        - {name: modified, in: query, description: Seconds since 1970, schema: {type: integer, minimum: 0}}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses: &copied
        "200":
          description: The copy is committed
          content:
            application/json:
              schema: {type: object, properties: {vm: {type: string}, files: {type: integer}, bytes: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: readFile
      summary: A VM's file, as of one committed checkpoint
      responses:
        "200": {description: Its bytes, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/archive:
    parameters: *path_in_vm
    put:
      operationId: writeArchive
      summary: Unpack a tar archive in a running VM's folder, atomically and once
      description: >-
        The archive is not compressed, and the folder is made if it is missing. An entry that is absolute, has `..` or
        lies behind a link gets 400.
      parameters: [*copy_name, *copy_request, *copies_settled]
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses: *copied
    get:
      operationId: readArchive
      summary: A VM's file or folder, as of one committed checkpoint
      responses:
        "200": {description: A tar archive, content: {application/x-tar: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/move:
    parameters: *vm
    post:
      operationId: moveVm
      summary: Move a VM, by default to a backup
      description: >-
        The answer's `goal.primary` is the destination.
      parameters: [{name: to, in: query, schema: {$ref: "#/components/schemas/Name"}}]
      responses: *recorded
    delete: {operationId: cancelMove, summary: Cancel a move, responses: *recorded}
  /v1/vms/{vm}/import:
    parameters: *vm
    put:
      operationId: beginImport
      summary: Create an empty, stopped VM for an export to be imported into
      parameters:
        - {name: memory_mib, in: query, required: true, schema: {type: integer, minimum: 8, maximum: 65536}}
        - {name: disk_mib, in: query, schema: {type: integer, minimum: 0, maximum: 262144, default: 0}}
        - {name: key_room_mib, in: query, schema: {type: integer, minimum: 8, maximum: 16384}}
        - {name: generation, in: query, required: true, description: The export's, schema: {type: integer, minimum: 0}}
        - {name: hosts, in: query, explode: false, schema: {$ref: "#/components/schemas/Names"}}
        - $ref: "#/components/parameters/listen"
        - $ref: "#/components/parameters/connect"
        - {name: request, in: query, description: Tells a repeat from a second import, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        "201": {$ref: "#/components/responses/Recorded"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: endImport
      summary: Give the VM the export's inbox and swaps, which makes it whole
      description: >-
        `state` is the first 64 MiB of the export's state.img, less its final zeros. Unless the VM is a drill, this then
        does as `accept` does without `swaps`.
      parameters: &id [{name: id, in: query, schema: {$ref: "#/components/schemas/Id"}}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [parts, state]
              properties:
                parts: {type: integer, description: How many were sent}
                state: &base64 {type: string, contentEncoding: base64}
                drill: {type: boolean, description: "It is not held, and nothing of it ever reaches an outlet"}
                original:
                  type: object
                  description: From the export. Without it, the VM is held until every later swap is accepted
                  required: [name, id, generation]
                  properties: {name: {type: string}, id: {type: string}, generation: {type: integer}}
                outcomes: &outcomes
                  type: array
                  description: Of open swaps that the external service no longer shows
                  items:
                    type: object
                    required: [number, key, value, swapped]
                    properties:
                      {outlet: {type: string}, number: {type: integer}, key: *base64, value: *base64, swapped: {type: boolean}, found: *base64}
      responses: *recorded
  /v1/vms/{vm}/accept:
    parameters: *vm
    post:
      operationId: acceptImport
      summary: Ask which of its original's swaps an imported VM could repeat, and let it run if they are accepted
      description: >-
        If the original may still run, it also needs `replace` or `beside_original`. Open swaps with no known outcome
        need `resend_open` or `outcomes`. 409 for a VM that is halted for good, and 503 if a bank does not answer.
      parameters:
        - {name: id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: swaps, in: query, description: 'Such as 3-7, 3- for all from 3 on, or 3-,london:1-', schema: {type: string}}
        - {name: resend_open, in: query, schema: {type: boolean, default: false}}
        - {name: calls, in: query, description: It may repeat any call to an HTTP outlet, schema: {type: boolean, default: false}}
        - {name: replace, in: query, description: Fence the original's streams for good, schema: {type: boolean, default: false}}
        - {name: withdrawn, in: query, description: "With replace: the original can call no HTTP outlet any more", schema: {type: boolean, default: false}}
        - {name: beside_original, in: query, description: Let it run although the original may run too, schema: {type: boolean, default: false}}
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {outcomes: *outcomes}}
      responses:
        "200":
          description: What was found. The VM may run unless `held` is true
          content:
            application/json:
              schema:
                type: object
                required: [name, held, risks]
                properties:
                  name: {type: string}
                  held: {type: boolean}
                  calls: {type: boolean, description: It could repeat calls to HTTP outlets}
                  original_may_run: {type: boolean}
                  given_up_hosts: {type: array, items: {type: string}, description: Those that may be running a deleted original or what a forced recovery gave up}
                  other_copy: {type: [string, "null"], description: "Why another copy may make the same calls, which needs `beside_original`"}
                  own_work: {type: [string, "null"], description: "Why the guest may pay again with no request, if it may"}
                  undeclared: {type: boolean, description: "It has shown no such work, but is not declared safe to end between requests"}
                  taken_requests:
                    type: array
                    description: Those that the guest will go on with, whatever their clients do
                    items: {type: object, properties: {client: {type: string}, number: {type: integer}}}
                  risks:
                    type: array
                    description: One for each outlet, or none if the VM was not held before
                    items:
                      type: object
                      properties:
                        original: {type: [object, "null"], properties: {name: {type: string}, id: {type: string}, stream: {type: string}}}
                        outlet: {type: string}
                        fenced: {type: boolean, description: The original's stream takes no more swaps}
                        last_applied: {type: [integer, "null"], description: On that stream, if the service has said}
                        swaps: {type: [string, "null"], description: The range to accept}
                        why: {type: string}
                        decided:
                          description: The first of those swaps, as far as the service shows them
                          type: array
                          items: &swap
                            type: object
                            required: [number]
                            properties:
                              {number: {type: integer}, key: *base64, value: *base64, swapped: {type: boolean}, found: *base64}
                        open: {description: The export's open swaps that the VM would send, type: array, items: *swap}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/import/{number}:
    parameters:
      - $ref: "#/components/parameters/vm"
      - {name: number, in: path, required: true, schema: {type: integer, minimum: 1}}
    put:
      operationId: importPart
      summary: Commit the next part of an export's memory and disk
      description: >-
        Up to 8 MiB of patches (src/base/changes.h) to memory, disk, and the state image from 64 MiB on. Send one part
        at a time, and again after a 429. A repeat writes nothing, and gets 409 once the VM has been started.
      parameters: *id
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses: *recorded
  /v1/vms/{vm}/backup:
    parameters: *vm
    post:
      operationId: replaceBase
      summary: Have all of a VM's pages sent to the store of backups again
      parameters:
        - {name: replace_base, in: query, required: true, description: Nothing is done unless this is the present base, schema: {type: integer}}
      responses:
        "200":
          description: Its primary has noted that, and a failover may lose the note
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        "409": {$ref: "#/components/responses/Error", description: The VM is not backed up}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/recover:
    parameters: *vm
    get:
      operationId: planRecovery
      summary: What a forced recovery would keep and give up
      responses:
        "200":
          description: The plan. Nothing was done
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {$ref: "#/components/schemas/Name"}
                  id: {$ref: "#/components/schemas/Id"}
                  generation: {type: integer}
                  plan: {type: string, description: Names this plan to the recovery}
                  survivor: {type: string}
                  checkpoint: {type: integer}
                  in_doubt: {type: boolean}
                  given_up: {type: array, items: {type: object, properties: {host: {type: string}, why: {type: string}}}}
        "409": {$ref: "#/components/responses/Error", description: "It needs no force, or has no whole replica"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: recoverVm
      summary: Go on from one replica, giving up what only the others have
      parameters:
        - {name: generation, in: query, required: true, description: The plan's, schema: {type: integer}}
        - {name: plan, in: query, required: true, description: The plan's id, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        "409": {$ref: "#/components/responses/Error", description: The plan no longer holds}
        default: {$ref: "#/components/responses/Error"}
  /v1/lease-store/rebuild:
    post:
      operationId: rebuildLeaseStore
      summary: After the lease store was restored or emptied, write the VMs' records anew from their replicas
      description: >-
        Every host that is known, or in `hosts`, must answer or be in `lost`. `stopped` starts no VM, and `start_found`
        starts even those that had no record.
      parameters:
        - {name: hosts, in: query, explode: false, schema: {$ref: "#/components/schemas/Names"}}
        - {name: lost, in: query, explode: false, schema: {$ref: "#/components/schemas/Names"}}
        - {name: stopped, in: query, schema: {type: boolean, default: false}}
        - {name: start_found, in: query, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: Names of VMs
          content:
            application/json:
              schema:
                type: object
                properties:
                  restored: {$ref: "#/components/schemas/Names"}
                  found: {$ref: "#/components/schemas/Names"}
                  gone: {$ref: "#/components/schemas/Names"}
                  no_majority: {$ref: "#/components/schemas/Names"}
        "409": {$ref: "#/components/responses/Error", description: "The store is in service, or a host that is named as lost answers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/lease-store/trust-names:
    post:
      operationId: trustNames
      summary: After a rebuild, declare that no client still repeats a request to a deleted VM
      responses:
        "200":
          description: New VMs need Keel-Vm-Id only if their name is known to be used
          content:
            application/json:
              schema: {type: object, properties: {trusted: {type: boolean}}}
        "409": {$ref: "#/components/responses/Error", description: The store needs a rebuild}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/labels:
    parameters: *vm
    post:
      operationId: labelVm
      summary: Set or remove labels
      parameters: [{$ref: "#/components/parameters/labels"}]
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/prefer-site:
    parameters: *vm
    post:
      operationId: preferSite
      summary: Set the site for a VM's primary
      parameters: [{name: site, in: query, required: true, description: Empty for none, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        "400": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/network:
    parameters: *vm
    post:
      operationId: setRules
      summary: Set what a VM may reach, and who may reach it
      description: What is left out stays as it is. Connections that no rule allows any more are reset.
      parameters:
        - $ref: "#/components/parameters/listen"
        - $ref: "#/components/parameters/connect"
        - $ref: "#/components/parameters/address"
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/connections:
    parameters: *vm
    get:
      operationId: listConnections
      summary: List its TCP connections
      responses:
        "200":
          description: One stays for up to four minutes after its end
          content:
            application/json:
              schema:
                type: object
                properties:
                  vm: {$ref: "#/components/schemas/Name"}
                  connections:
                    type: array
                    items:
                      type: object
                      properties:
                        peer: {type: string, description: An address and a port}
                        port: {type: integer, description: The guest's}
                        dialled: {type: boolean, description: By the guest}
                        name: {type: [string, "null"], description: By which it was dialled}
                        tunnel: {type: [string, "null"], description: The holder of the one by which it goes}
                        age_s: {type: [number, "null"], description: Null if it is older than this primary}
                        unacknowledged: {type: [integer, "null"], description: Bytes that the guest has sent}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/tunnel:
    parameters: *vm
    get:
      operationId: openTunnel
      summary: Turn this HTTP/1.1 connection into a tunnel, for `keel connect`
      parameters: [{name: Upgrade, in: header, required: true, schema: {const: keel-tunnel}}]
      responses:
        "101": {description: The tunnel's frames follow}
        "400": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/network:
    get:
      operationId: showNetwork
      summary: List the prefix, and each VM's address and rules
      responses: &network
        "200":
          description: VMs that have neither are left out
          content:
            application/json:
              schema:
                type: object
                properties:
                  prefix: {type: [string, "null"]}
                  gives_auto: {type: boolean, description: "False without a prefix, and after a rebuild until `auto_from`"}
                  vms:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {$ref: "#/components/schemas/Name"}
                        id: {type: string}
                        address: {type: [string, "null"]}
                        listen: &rules {type: array, items: {type: string}}
                        connect: *rules
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setPrefix
      summary: Set the prefix of VMs' addresses
      parameters:
        - {name: prefix, in: query, required: true, description: Of 16 to 30 bits, schema: {type: string}}
        - {name: auto_from, in: query, description: "`auto` gives no address below this", schema: {type: string}}
      responses: *network
  /v1/vms/{vm}/expose:
    parameters: *vm
    post:
      operationId: exposeVm
      summary: Route a hostname at the gateway to a VM
      description: >-
        The VM needs a `key_room_mib` first. `client_ca` is PEM. With `check`, nothing is changed.
        A setting that is left out stays as it was for this VM and hostname.
        This and `unexpose` give 504 if the change is recorded but the VM has not confirmed it. Repeat the call then.
      parameters:
        - &hostname {name: hostname, in: query, required: true, schema: {type: string, maxLength: 254}}
        - {name: accept_repeats, in: query, schema: {type: boolean}}
        - {name: check, in: query, schema: {type: boolean}}
      requestBody:
        content:
          application/json:
            schema: &exposure_settings
              type: object
              properties:
                key_lifetime_s: {type: integer, minimum: 1, maximum: 31622400}
                credential_headers: {type: array, maxItems: 16, items: {type: string}}
                no_effect_statuses: {type: array, items: {type: integer, minimum: 300, maximum: 599}}
                client_ca: {type: string, maxLength: 16384}
      responses: &exposure_responses
        "200":
          description: The hostname as it now is
          content:
            application/json:
              schema: &exposure
                type: object
                properties:
                  hostname: {type: string}
                  vm: {type: string}
                  id: {type: string}
                  exposed: {type: boolean}
                  had_old_default: {type: boolean, description: The upgrade from 0.5.0 emptied its no_effect_statuses}
                  settings: *exposure_settings
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/unexpose:
    parameters: *vm
    post:
      operationId: unexposeVm
      summary: Stop routing a hostname to a VM
      parameters: [*hostname]
      responses: *exposure_responses
  /v1/hostnames:
    get:
      operationId: listHostnames
      summary: List the hostnames that the gateway serves
      responses:
        "200":
          description: They are sorted
          content:
            application/json:
              schema: {type: object, properties: {hostnames: {type: array, items: *exposure}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/grow:
    parameters: *vm
    post:
      operationId: growVm
      summary: Raise a VM's sizes, for its next restart
      description: >-
        The room for keys grows at once. 409 if a size would shrink, and 429 if the VM's hosts have no room.
      parameters:
        - {name: memory_mib, in: query, schema: {type: integer, minimum: 8, maximum: 65536}}
        - {name: disk_mib, in: query, schema: {type: integer, minimum: 0, maximum: 262144}}
        - {name: key_room_mib, in: query, schema: {type: integer, minimum: 8, maximum: 16384}}
      responses:
        "200": {$ref: "#/components/responses/Recorded"}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/concurrency:
    parameters: *vm
    post:
      operationId: setConcurrency
      summary: Set how many requests a service is given at once
      parameters: [{name: concurrency, in: query, required: true, schema: {type: integer, minimum: 0, maximum: 2048}}]
      responses:
        "200":
          description: It is committed
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, concurrency: {type: [integer, "null"]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/rollout:
    parameters: *vm
    post:
      operationId: markVm
      summary: Fence a VM at a rollout's revision, and set or remove its way back
      description: >-
        For `keel apply`. The VM then refuses this call, and a restart, at any lower revision. 429 while a restart is
        under way.
      parameters:
        - {name: revision, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: base, in: query, schema: {type: string}}
      responses:
        "200":
          description: It is committed, and no restart is under way
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, rollout_fence: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/room:
    post:
      operationId: checkRoom
      summary: Whether these new and grown VMs would all fit. It changes nothing, and holds no room
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              items:
                type: object
                properties:
                  vm: {type: string, description: One that is to grow to these sizes}
                  count: {type: integer, minimum: 1, description: "Or so many new ones. 100,000 at most in all"}
                  prefer_site: {type: string}
                  memory_mib: {type: integer}
                  disk_mib: {type: integer}
                  key_room_mib: {type: integer}
      responses:
        "200":
          description: The verdict. Hosts that are down count as if they were up
          content:
            application/json:
              schema: {type: object, properties: {ok: {type: boolean}, reason: {type: [string, "null"]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rollouts:
    get:
      operationId: listRollouts
      summary: The records of unfinished rollouts
      responses:
        "200":
          description: All of them
          content: &rollouts
            application/json:
              schema:
                type: object
                properties:
                  as_of: {type: integer}
                  last_revision: {type: integer}
                  rollouts:
                    type: array
                    items:
                      type: object
                      properties:
                        state: {enum: [rolling, committed, aborting]}
                        vms: {$ref: "#/components/schemas/Names"}
                        digest: {type: string}
                        failure: {type: string}
                        revision: {type: integer}
                        driver: {type: string, description: A change with this in its Keel-Rollout header is made only to the record's VMs}
                        others: {type: array, items: {type: string}, description: VMs that its command may change without a restart}
                        tightenings: {type: array, description: The settings of hostnames before and during it}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replaceRollouts
      summary: Replace those records, unless they have changed
      parameters: [{name: as_of, in: query, required: true, schema: {type: integer, minimum: 0}}]
      requestBody: {required: true, content: *rollouts}
      responses:
        "200":
          description: They are stored
          content: {application/json: {schema: {type: object, properties: {as_of: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vms/{vm}/console:
    parameters: *vm
    get:
      operationId: readConsole
      summary: Committed console output, by default its last 64 KiB
      description: >-
        Any host takes any cursor. One from an earlier VM of the name gets 404.
      parameters:
        - {name: after, in: query, description: "`start`, or an earlier Keel-Cursor", schema: {type: string}}
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 30000}}
      responses:
        "200":
          description: Up to 1 MiB, as the guest wrote it
          headers:
            Keel-Cursor: {schema: {type: string}, description: The end of this text}
            Keel-Earlier: {schema: {type: integer}, description: Bytes that the VM has before it}
            Keel-Later: {schema: {type: integer}, description: Bytes that it has after it}
            Keel-Skipped: {schema: {type: integer}, description: Bytes after the given cursor that are no longer kept}
            Keel-Undone: {schema: {type: integer}, description: Bytes before that cursor which a forced recovery gave up}
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: status
      summary: Quorum, hosts, and VMs that need attention
      description: >-
        Like the lists of VMs and hosts, it answers within about a second even if hosts or the lease store are down.
        `problems` has the worst 20 VMs.
      responses:
        "200": {description: A summary, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview:
    get:
      operationId: overview
      summary: The status, the hosts and a line for each VM, as of one moment
      responses:
        "200":
          description: What the live page shows
          content:
            application/json:
              schema:
                type: object
                properties:
                  status: {$ref: "#/components/schemas/Status"}
                  hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
                  vms: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/level:
    post:
      operationId: raiseLevel
      summary: Use the formats of the hosts' wire version, and refuse older hosts
      description: >-
        409 while the hosts' versions differ. After an upgrade from 0.4.0 or earlier, also 409 while a service has the
        kernel of 0.2.0, and 503 while a VM has no primary.
      responses:
        "200":
          description: The cluster's level
          content: {application/json: {schema: {type: object, properties: {level: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts:
    get:
      operationId: listHosts
      summary: List the hosts
      responses:
        "200":
          description: By name
          content:
            application/json:
              schema:
                type: object
                properties:
                  hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
                  complete: {type: boolean, description: "If false, the lease store did not answer in time, and some may be missing"}
                  lease_store_error: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}:
    parameters: &host [{$ref: "#/components/parameters/host"}]
    delete: {operationId: removeHost, summary: Forget a host that holds no replica, responses: *done}
  /v1/hosts/{host}/cordon:
    parameters: *host
    post:
      operationId: cordon
      summary: Give a host nothing new
      responses: &changedHost
        "200": {description: Its record, content: {application/json: {schema: {$ref: "#/components/schemas/Host"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/uncordon:
    parameters: *host
    post: {operationId: uncordon, summary: End a cordon or a drain, responses: *changedHost}
  /v1/hosts/{host}/drain:
    parameters: *host
    post:
      operationId: drain
      summary: Move a host's primaries away, and perhaps its replicas
      description: >-
        To follow the progress, repeat it with Keel-Follows, which sets no mode.
      parameters:
        - {name: replicas, in: query, schema: {type: boolean, default: false}}
        - {name: Keel-Follows, in: header, description: Refuse if the drain has been ended, schema: {type: string, enum: ["true"]}}
      responses:
        "200":
          description: What is left
          content:
            application/json:
              schema:
                type: object
                properties:
                  host: {type: string}
                  finished: {type: boolean}
                  primaries: {type: integer}
                  replicas: {type: integer}
                  stuck: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/ok-to-stop:
    parameters: *host
    get:
      operationId: okToStop
      summary: Whether every VM keeps a current majority without these hosts
      parameters: [{name: also, in: query, explode: false, schema: {$ref: "#/components/schemas/Names"}}]
      responses:
        "200":
          description: The verdict
          content:
            application/json:
              schema: {type: object, properties: {ok: {type: boolean}, reason: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/hosts/{host}/lost:
    parameters: *host
    get:
      operationId: planLoss
      summary: What follows if these hosts are declared lost
      description: >-
        `declared` are already lost. The paused VMs in `waiting` will resume, and those in `no_quorum` will not. 409 if
        a host still answers.
      parameters: [&also {name: also, in: query, explode: false, schema: {$ref: "#/components/schemas/Names"}}]
      responses: &loss
        "200":
          description: The plan
          content:
            application/json:
              schema:
                type: object
                properties:
                  hosts: {$ref: "#/components/schemas/Names"}
                  declared: {$ref: "#/components/schemas/Names"}
                  as_of: {type: integer}
                  waiting: {$ref: "#/components/schemas/Names"}
                  no_quorum: {$ref: "#/components/schemas/Names"}
                  replicas: {type: integer}
                  site: {$ref: "#/components/schemas/Name"}
                  sites_left: {$ref: "#/components/schemas/Names"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: declareLoss
      summary: Declares that these hosts will never return
      description: >-
        It is refused if one of them has started since the plan that gave `as_of`.
      parameters: [*also, {name: as_of, in: query, required: true, schema: {type: integer}}]
      responses: *loss
  /v1/sites/{site}/lost:
    parameters: [{name: site, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}]
    get:
      operationId: planSiteLoss
      summary: What follows if this site is declared lost
      responses: *loss
    post:
      operationId: declareSiteLoss
      summary: Declares that this site and its hosts will not return
      parameters: [{name: as_of, in: query, required: true, schema: {type: integer}}]
      responses: *loss
  /v1/vms/{vm}/discard:
    parameters:
      - $ref: "#/components/parameters/vm"
      - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
    get:
      operationId: planDiscard
      summary: The replicas of this id, which no record explains
      responses: &discard
        "200":
          description: What is left of them
          content: {application/json: {schema: {$ref: "#/components/schemas/ReplicaSet"}}}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: discardReplicas
      summary: Has the hosts delete them
      responses: *discard

  /v1/hosts/{host}/report:
    parameters: *host
    get:
      operationId: report
      summary: What one host holds
      responses:
        "200":
          description: Its own view
          content:
            application/json:
              schema:
                type: object
                properties:
                  host: {type: string}
                  trouble: {type: string}
                  leaving: {type: boolean}
                  free_disk_bytes: {type: integer}
                  vms: {type: array, items: {$ref: "#/components/schemas/Vm"}}
                  replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/replicas/{vm}:
    parameters: &replica [{$ref: "#/components/parameters/host"}, {$ref: "#/components/parameters/vm"}]
    get:
      operationId: showReplica
      summary: A replica's promise, log position and digests
      responses:
        "200": {description: It, content: {application/json: {schema: {$ref: "#/components/schemas/Replica"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/replicas/{vm}/export:
    parameters: *replica
    get:
      operationId: exportReplica
      summary: Memory, disk and device state as of one committed checkpoint
      description: >-
        Ask that host itself. An error after the first 16 MiB cuts the connection before the last chunk.
        src/base/changes.h has the form of a patch.
      responses:
        "200":
          description: One patch for each page that is not zeros
          headers:
            Keel-Checkpoint: {schema: {type: integer}}
            Keel-Generation: {schema: {type: integer}}
            Keel-Vm-Id: {schema: {$ref: "#/components/schemas/Id"}}
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/replicas/{vm}/stale-write:
    parameters: *replica
    post:
      operationId: offerStaleWrite
      summary: Offer a replica a checkpoint under an old generation
      description: >-
        By default the generation is the one before the replica's promise. One that it would accept is invalid.
      parameters: [{name: generation, in: query, schema: {type: integer, minimum: 0}}]
      responses:
        "200":
          description: What the replica did
          content:
            application/json:
              schema:
                type: object
                properties:
                  host: {type: string}
                  offered: {type: integer}
                  promised: {type: integer}
                  refused: {type: boolean}
                  unchanged: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/events:
    parameters: *host
    get:
      operationId: readEvents
      summary: A page of a host's event log
      description: >-
        Up to 4 MiB. An empty body means that there is no more. If a power cut has shortened the log to before the
        cursor, it is served from its start, and `boot` and `seq` tell which lines are repeats.
      parameters:
        - {name: after, in: query, description: "`end`, or an earlier Keel-Cursor", schema: {type: string}}
        - {name: wait_ms, in: query, schema: {type: integer, minimum: 0, maximum: 30000}}
      responses:
        "200":
          description: One JSON object a line
          headers: {Keel-Cursor: {schema: {type: string}}}
          content: {application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    post:
      operationId: revoke
      summary: Revoke the certificates that a holder has been issued so far
      parameters:
        - {name: holder, in: query, required: true, example: "client:branch-7", schema: {type: string}}
        - {name: issued_until_ns, in: query, description: By default the host's time. It must be within 5 minutes of that, schema: {type: integer}}
        - {name: restored, in: query, description: "1 for a revocation from a backup, whose time may be long past", schema: {type: integer}}
        - {name: keep, in: query, description: The serial number of a certificate to spare, schema: {type: string}}
      responses:
        "200":
          description: It is stored, and reaches every host within seconds
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/peers:
    parameters: *host
    get:
      operationId: listPeers
      summary: The hosts that a host knows of, without the lease store
      responses:
        "200":
          description: Each one's API address, by name
          content:
            application/json:
              schema:
                type: object
                properties:
                  host: {type: string}
                  peers: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/revocations:
    parameters: *host
    get:
      operationId: listRevocations
      summary: The revocations that are in force on a host
      parameters:
        - {name: gates, in: query, description: 1 also asks whether each etcd member has a gate, schema: {type: integer}}
        - {name: stored, in: query, description: 1 asks instead whether the lease store has the same list, schema: {type: integer}}
      responses:
        "200":
          description: By holder
          content:
            application/json:
              schema:
                type: object
                properties:
                  revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
                  gates: {type: object, description: By address. Null for a member that does not answer}
                  one_way_gates: {type: array, items: {type: string}, description: "With gates, the members whose own calls bypass theirs"}
                  old_banks: {type: array, items: {type: string}, description: "With gates, the addresses of banks that are too old to heed revocations"}
                  stored: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: nameAuditFiles
      summary: The names of the audit trail's files, as the lease store has them
      responses:
        "200":
          description: A file that no host has is lost
          content:
            application/json:
              schema:
                type: object
                properties: {files: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/audit:
    parameters: *host
    get:
      operationId: listAuditFiles
      summary: A host's copies of the audit trail's files
      description: >-
        The whole trail is the longest copy of each file on any host.
      responses:
        "200":
          description: In no order
          content:
            application/json:
              schema:
                type: object
                properties:
                  files:
                    type: array
                    items:
                      type: object
                      properties: {name: {type: string}, bytes: {type: integer}, changed_ns: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/audit/{file}:
    parameters:
      - $ref: "#/components/parameters/host"
      - {name: file, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    get:
      operationId: readAuditFile
      summary: One file of the audit trail
      description: >-
        An action has at, time_ns, by, serial, via, action, vm, host and parameters. A later line with result_of,
        time_ns, status and error names it by its `at`.
      responses:
        "200": {description: One JSON object a line, content: {application/x-ndjson: {}}}
        "404": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/metrics:
    parameters: *host
    get:
      operationId: hostMetrics
      summary: Any host's metrics
      responses: &text
        "200": {description: Text, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get: {operationId: metrics, summary: This host's metrics for Prometheus, responses: *text}
  /healthz:
    get:
      operationId: health
      summary: Whether the daemon runs
      responses: &healthy
        "200":
          description: It does
          content:
            application/json:
              schema:
                type: object
                properties: {host: {type: string}, boot: {$ref: "#/components/schemas/Id"}, time_ns: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get: {operationId: ready, summary: "Whether the host votes, is not leaving, and can pass packets if it has a TUN device", responses: *healthy}

components:
  securitySchemes:
    certificate: {type: mutualTLS}
  parameters:
    vm: {name: vm, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    client: {name: client, in: path, required: true, schema: {$ref: "#/components/schemas/Client"}}
    host: {name: host, in: path, required: true, description: "`-` is the host that you ask", schema: {type: string}}
    args:
      name: args
      in: query
      content: {application/json: {schema: {type: array, items: {type: string}}}}
    argv: {name: argv, in: query, description: "In place of `args`: each argument, then a zero byte", schema: {type: string}}
    env:
      name: env
      in: query
      description: >-
        Variables to set, or with null to remove. KEEL_WORKDIR is the working folder, KEEL_USER the user and groups (such as
        33:33,4), and KEEL_IMAGE_DEFAULTS is keel's note of what an image set. Other names that begin with KEEL_ are refused
      content: {application/json: {schema: {type: object, additionalProperties: {type: [string, "null"]}}}}
    secrets:
      name: secrets
      in: query
      description: Like `env`, for variables whose values are never shown
      content: {application/json: {schema: {type: object, additionalProperties: {type: [string, "null"]}}}}
    labels:
      name: labels
      in: query
      description: Labels to set, or with null to remove
      content: {application/json: {schema: {type: object, additionalProperties: {type: [string, "null"]}}}}
    http: {name: http, in: query, description: "The program's HTTP port, or 0 for none", schema: {type: integer, minimum: 0, maximum: 65535}}
    outlets: {name: outlets, in: query, description: "The program's outlets, with commas between", schema: {type: string}}
    health: {name: health, in: query, description: "A path, or empty for none", schema: {type: string}}
    restart: {name: restart, in: query, schema: {enum: [never, on-failure, always]}}
    kind: {name: kind, in: query, description: Of a program without a port, schema: {enum: [job, worker, ""]}}
    run: {name: run, in: query, description: The name of the run. It makes the program a job, schema: {$ref: "#/components/schemas/Name"}}
    own_grace_ms: {name: own_grace_ms, in: query, description: "The grace that this release gets from a later restart without `grace_ms`, or empty for the default", schema: {type: string}}
    reconciles: {name: reconciles, in: query, description: The program sees to earlier programs' swaps itself, schema: {type: boolean}}
    safe_to_end: {name: safe_to_end, in: query, description: "When a program that has paid may be ended, or empty to withdraw that", schema: {enum: [between-requests, on-exit, ""]}}
    program: {name: program, in: query, description: "A name for the program, or in a VM with a root its path", schema: {type: string, maxLength: 255}}
    start_within_ms: {name: start_within_ms, in: query, description: A restart fails unless a program with a port listens by then, schema: {type: integer, minimum: 0, maximum: 3600000, default: 60000}}
    up_after_ms: {name: up_after_ms, in: query, description: A program without a port counts as up after this long. 0 skips the rehearsal, schema: {type: integer, minimum: 0, maximum: 3600000, default: 8000}}
    listen: {name: listen, in: query, description: "Rules, as `--listen` takes them", content: {application/json: {schema: *rules}}}
    connect: {name: connect, in: query, description: "Rules, as `--connect` takes them", content: {application/json: {schema: *rules}}}
    address: {name: address, in: query, description: "`auto`, or an address of the prefix. A VM keeps it for life", schema: {type: string}}
  requestBodies:
    Bytes: {content: {application/octet-stream: {}}}
  responses:
    Recorded:
      description: The change is recorded. Only the fields that come from the VM's record are present
      content: {application/json: {schema: {$ref: "#/components/schemas/Vm"}}}
    Error:
      description: A failure
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error:
                enum: [invalid, forbidden, not_found, conflict, fenced, too_old, too_large, busy, corrupt, io,
                       unavailable, unknown, abandoned, id_required]
              message: {type: string, description: For people. Its wording may change}
              reason: {type: string, description: Tells apart errors of one code. http-api.md lists them}
  schemas:
    Backup:
      type: [object, "null"]
      properties:
        sender: {type: [string, "null"]}
        lag_s: {type: number}
        checkpoint: {type: [integer, "null"], description: The latest that can be restored}
        base: {type: integer}
        wish: {type: [integer, "null"], description: "Only in the answer to a request for a base: its number, or null if nothing was done"}
        wish_met: {type: [integer, "null"], description: A base that began after this wish is in the store. Null if a host is too old to say}
        trouble: {type: string}
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    Client: {type: string, pattern: "^(vm:)?[A-Za-z0-9][A-Za-z0-9._-]{0,62}$", description: "Only a VM can send under a name that begins with `vm:`"}
    Names: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Id: {type: string, pattern: "^[0-9a-f]{16}$"}
    VmState: {enum: [starting, running, paused, stopped, exited, halted, unknown]}
    HostMode: {enum: [active, cordoned, draining, removing]}
    Vm:
      type: object
      required: [name, id, generation]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        id: {$ref: "#/components/schemas/Id"}
        memory_mib: {type: [integer, "null"]}
        disk_mib: {type: [integer, "null"]}
        key_room_mib: {type: [integer, "null"]}
        state: {$ref: "#/components/schemas/VmState"}
        reason: {type: string, description: "Why it is not running, or why its output waits"}
        awaited: {$ref: "#/components/schemas/Names", description: The hosts that it is paused for}
        exit: {type: [object, "null"], properties: {code: {type: integer}, signal: {type: integer}}}
        program:
          description: Null while no primary answers. Only the route for one VM gives its settings
          type: [object, "null"]
          properties:
            name: {type: string}
            sha256: {type: string}
            up: {type: boolean}
            outgrown: {type: boolean, description: "The VM has grown, and this program still has the old sizes"}
            secrets: {type: array, items: {type: string}, description: Their names}
            secrets_sha256: {type: string, description: "The digest of the compact JSON [SALT,{NAME:VALUE,...}]"}
            args: {type: array, items: {type: string}}
            argv: {type: string, description: "The exact arguments, in the form of that parameter"}
            env: {type: object, additionalProperties: {type: string}}
            http: {type: [integer, "null"]}
            health: {type: [string, "null"]}
            outlets: {$ref: "#/components/schemas/Names"}
            restart: {enum: [never, on-failure, always]}
            restarts: {type: integer}
            release: {type: [integer, "null"]}
            previous: {type: [integer, "null"], description: "The release before, if that is kept"}
            kept: {type: boolean, description: The present release could be started again}
            kind: {enum: [job, worker, null]}
            run: {type: [string, "null"], description: A name that Keel made begins with _}
            not_run: {type: boolean, description: That run had started before this release was loaded}
            withdrawn: {type: boolean, description: "Its run was ended before it began, so a restart can still bring it"}
            job: {type: boolean, description: It counts as a job}
            reconciles: {type: boolean}
            safe_to_end: {enum: [between-requests, on-exit, null]}
            own_grace_ms: {type: integer}
            root: {type: [string, "null"], description: The id of the root that it was last given}
        restart_failure: {type: [string, "null"], description: Why the latest restart failed}
        restart_waits: {type: boolean, description: A restart waits for a program that it must not kill}
        in_doubt: {type: boolean, description: "Its program was not run again, and needs a kind"}
        open_calls: {type: integer}
        calls_in_doubt: {type: integer}
        oldest_call_ms: {type: [integer, "null"], description: How long this primary has had a payment open}
        pending_outputs:
          type: [array, "null"]
          description: What it has yet to send or learn, by outlet. Null if it has no primary
          items:
            type: object
            properties:
              outlet: {type: string}
              open_swaps: {type: integer}
              open_calls: {type: integer}
              calls_in_doubt: {type: integer}
              open_connections: {type: integer, description: Of TCP. Their entry's `outlet` is empty}
              awaited: {type: boolean, description: "The program waits for this outlet, which is silent"}
        held_for_calls: {type: boolean, description: It is stopped until `accept` with `calls`}
        drill: {type: boolean}
        unstarted: {type: [boolean, "null"], description: It is a drill or a copy that has never been started}
        backup: {$ref: "#/components/schemas/Backup"}
        has_paid: {type: [boolean, "null"], description: Its program has made a payment that nobody has acknowledged}
        ever_paid: {type: [boolean, "null"], description: Any of its programs has made a payment}
        undeclared_payer: {type: [boolean, "null"], description: "It has paid, and nothing says when it is safe to end"}
        owed_swaps: {type: integer}
        held: {type: boolean, description: It is stopped until its owed swaps are acknowledged}
        restarting: {type: [string, "null"], description: "rehearsing, storing, finishing, stopping, staging, starting, failed or reverting"}
        primary: {type: [string, "null"]}
        generation: {type: integer}
        protected: {type: boolean, description: It has three current members on three racks}
        checkpoint: {type: integer}
        committed: {type: integer}
        swaps_issued: {type: integer}
        swaps_answered: {type: integer}
        open_requests: {type: integer}
        queued_requests: {type: integer, description: Open ones that the guest has not taken}
        stuck_requests: {type: integer, description: Open ones over 15 s old}
        concurrency: {type: [integer, "null"], description: "As declared, or null for the default"}
        rollout_fence: {type: integer, description: The lowest revision of a rollout that may restart it}
        places: {type: [integer, "null"], description: "The concurrency in force, for a service"}
        old_kernel: {type: [boolean, "null"], description: It needs a restart to get this release's kernel}
        stream_checked: {type: boolean, description: Each bank has agreed with the VM since the last takeover}
        labels: {type: object, additionalProperties: {$ref: "#/components/schemas/Name"}}
        prefer_site: {type: [string, "null"]}
        network:
          type: [object, "null"]
          properties: {address: {type: [string, "null"]}, listen: *rules, connect: *rules}
        usage:
          description: "Its recent load, or null while no primary answers"
          type: [object, "null"]
          properties:
            requests_per_s: {type: number}
            mean_wait_ms: {type: number}
            longest_wait_ms: {type: number}
            cpu_share: {type: number}
            bytes_per_s: {type: number}
            errors_per_s: {type: number}
            latest_replies:
              type: object
              properties:
                count: {type: integer}
                errors: {type: integer}
                by_keel: {type: integer}
                since_error: {type: integer}
        streams:
          type: array
          items:
            type: object
            properties:
              outlet: {type: string}
              stream: {type: string}
              swaps_issued: {type: integer}
              swaps_answered: {type: integer}
              checked: {type: boolean}
              trouble: {type: string}
        replicas:
          type: array
          items:
            type: object
            properties:
              host: {type: string}
              site: {type: [string, "null"]}
              rack: {type: string}
              member: {type: boolean, description: False while it is joining}
              state: {enum: [current, behind, copying, unreachable, unknown]}
              durable: {type: integer}
              applied: {type: integer}
              copy_pass: {type: integer}
              copy_share: {type: number}
              copied_bytes: {type: integer}
              suspect: {type: boolean}
              out: {type: boolean}
        goal:
          type: [object, "null"]
          properties:
            hosts: {$ref: "#/components/schemas/Names"}
            primary: {type: [string, "null"]}
            run: {type: boolean}
    Host:
      type: object
      required: [name, rack, mode]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        site: {type: [string, "null"]}
        rack: {$ref: "#/components/schemas/Name"}
        api_address: {type: string}
        peer_address: {type: string}
        mode: {$ref: "#/components/schemas/HostMode"}
        up: {type: boolean}
        lost: {type: boolean}
        trouble: {type: string}
        leaving: {type: boolean}
        primaries: {type: integer}
        replicas: {type: integer}
        memory_mib: {type: integer}
        memory_used_mib: {type: integer}
        disk_mib: {type: integer}
        disk_used_mib: {type: integer}
        wire_version: {type: integer}
    Replica:
      type: object
      properties:
        vm: {$ref: "#/components/schemas/Name"}
        vm_id: {$ref: "#/components/schemas/Id"}
        id: {$ref: "#/components/schemas/Id"}
        promised: {type: integer}
        stamp: {type: integer}
        last: {type: object, properties: {generation: {type: integer}, number: {type: integer}}}
        applied: {type: integer}
        copying: {type: boolean}
        suspect: {type: boolean}
        out: {type: boolean}
        awaited: {$ref: "#/components/schemas/Names"}
        waiting: {type: string}
        stable: {type: boolean, description: The digests' checkpoint is the last in its log}
        digests:
          description: "Hashes of its images, or null during a copy"
          type: [object, "null"]
          properties: {checkpoint: {type: integer}, memory: {type: string}, disk: {type: string}, state: {type: string}}
    Step:
      description: Null until it is committed
      type: [object, "null"]
      properties: {time_ns: {type: integer}, checkpoint: {type: integer}, committed_ns: {type: integer}}
    Sighting:
      type: object
      properties:
        host: {$ref: "#/components/schemas/Name"}
        generation: {type: integer}
        arrived_ns: {type: [integer, "null"], description: Null if it came to an earlier primary}
        taken: {$ref: "#/components/schemas/Step"}
        replied: {$ref: "#/components/schemas/Step"}
        more_swaps: {type: integer, description: Beyond the 16 that are listed}
        swaps:
          type: array
          items:
            type: object
            properties:
              issued: {$ref: "#/components/schemas/Step"}
              outlet: {type: string}
              number: {type: integer}
              key: {type: string}
              alone: {type: boolean, description: The guest had no other request open}
              answered_ns: {type: [integer, "null"]}
              swapped: {type: [boolean, "null"]}
    Revocation:
      type: object
      properties: {holder: {type: string}, issued_until_ns: {type: integer}, keep: {type: string}}
    ReplicaSet:
      type: object
      properties:
        vm: {$ref: "#/components/schemas/Name"}
        id: {$ref: "#/components/schemas/Id"}
        hosts: {$ref: "#/components/schemas/Names"}
        checkpoint: {type: integer}
        running_on: {type: [string, "null"]}
        discarded: {type: boolean}
    Status:
      type: object
      properties:
        answered_by: {type: string}
        controller: {type: [string, "null"]}
        backups:
          type: [object, "null"]
          properties: {vms: {type: integer}, behind: {type: integer}, without_base: {type: integer}, lag_s: {type: number}}
        sites:
          type: object
          properties:
            ok: {type: boolean, description: The cluster would outlast the loss of any one site}
            warnings: {type: array, items: {type: string}}
            list:
              type: array
              items:
                type: object
                properties:
                  name: {$ref: "#/components/schemas/Name"}
                  lost: {type: boolean}
                  hosts: {type: integer}
                  hosts_up: {type: integer}
                  primaries: {type: [integer, "null"]}
                  lease_members: {type: [integer, "null"]}
                  would_pause: {type: [integer, "null"]}
                  would_stop_lease_store: {type: [boolean, "null"]}
        versions:
          type: object
          properties:
            level: {type: [integer, "null"]}
            hosts: {type: array, items: {type: integer}}
        lease_store:
          type: object
          properties:
            ok: {type: boolean}
            error: {type: [string, "null"]}
            needs_rebuild: {type: boolean}
            members:
              type: array
              items:
                type: object
                properties:
                  address: {type: string}
                  answers: {type: boolean}
                  leader: {type: boolean}
                  problem: {type: string}
        hosts:
          type: object
          properties:
            total: {type: integer}
            up: {type: integer}
            down: {$ref: "#/components/schemas/Names"}
            lost: {$ref: "#/components/schemas/Names"}
            troubled: {type: array, items: {type: object, properties: {host: {type: string}, trouble: {type: string}}}}
            inactive:
              type: array
              items: {type: object, properties: {host: {type: string}, mode: {$ref: "#/components/schemas/HostMode"}}}
        vms:
          type: object
          description: "`total`, `protected`, and the number in each state"
          additionalProperties: {type: integer}
        unexplained: {type: array, items: {$ref: "#/components/schemas/ReplicaSet"}}
        outlets:
          type: object
          properties:
            usual: {type: object, additionalProperties: {type: string}, description: A digest of each outlet that most hosts have}
            usual_transports: {type: object, additionalProperties: {type: string}, description: The same of its timeouts and HTTP version}
            callees: {type: object, additionalProperties: {type: string}, description: The VM that each outlet to a VM leads to}
            odd: {type: array, items: {type: object, properties: {host: {type: string}, what: {type: string}}}}
        calls:
          type: object
          properties:
            in_doubt: {type: integer}
            oldest_vm: {type: [string, "null"], description: The VM with the oldest open payment}
            oldest_ms: {type: [integer, "null"]}
        undeclared_payers: {type: array, items: {type: string}, description: The names of such VMs}
        problems:
          type: array
          items:
            type: object
            properties: {vm: {type: string}, state: {$ref: "#/components/schemas/VmState"}, reason: {type: string}}
