# With a placement, a console that was opened as `localhost` cannot use the other gateway

**Priority:** 3. **Kind:** broken promise (failover).
**Promise:** API-12, SEC-3, docs/operating.md: "While a console's own gateway is down, the open page uses the other"; `Host` may
be `localhost`; "for remote access prefer an SSH tunnel of both HTTP ports".
**Trigger:** one ordinary fault. Open `http://localhost:PORT/` of a plant with `--placement`, on the gateway's host or through
the recommended tunnel. gateway1 serves the console. Then gateway1's host is killed.
**Expected:** gateway2 answers that console, as it does without a placement.
**Observed:** gateway2 answers 403, `Origin "http://localhost:PORT" is not a console of this plant`, with `Host` set to either
`localhost` or its address. 3 of 3; with `127.0.0.1` it answers 200 (2 of 2). The script sends the browser's headers; no browser was run.
**Cause:** src/operator/gateway/http_server.cpp:41 lists only the placement's addresses as origins once `gateway_addresses` is
set, and no longer the name in `Host`. `listGatewayAddresses` (src/operator/console/api.js:36) likewise replaces the page's host
name by `http_addresses`, which a tunnel's user cannot reach. The `connect-src` policy is built from the same list.
**Same mistake elsewhere:** by reading, a tunnel opened as `127.0.0.1` to gateways on other addresses fails in the same way.

**Found by** a model that tested the running system. **State:** open; no fix has been tried.
**Test:** `tests/known_bugs/p3/localhost-console-cannot-fail-over/reproduce.py`, expected to fail.
