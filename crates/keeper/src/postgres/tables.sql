-- A provider's store. A `body` is a value in Borsh, followed by a checksum of it and of the row's key.
-- A `checksum` is linear in the row's sums, modulo 2^31 - 1. Times are by the database's clock.
-- A pair's total need not fit an int8, so it is 8 bytes, big-endian.

CREATE TABLE store (
    format int4 PRIMARY KEY,
    body bytea NOT NULL,
    -- Why no instance may take payments on this database.
    refusal text,
    -- The records of the sessions that were dropped, and when the last of them was used.
    records int8 NOT NULL,
    dropped_ms int8 NOT NULL DEFAULT 0
);

-- One process's series of numbered commits, with the outcome of the last.
CREATE TABLE session (
    id int8 PRIMARY KEY,
    commits int8 NOT NULL,
    outcome int4[] NOT NULL DEFAULT '{}',
    records int8 NOT NULL DEFAULT 0,
    used_ms int8 NOT NULL
) WITH (fillfactor = 20);

CREATE TABLE lease (instance int8 PRIMARY KEY, until_ms int8 NOT NULL) WITH (fillfactor = 20);

-- All of a signer's rows but its calls. A version is random, and 0 stands for no row.
CREATE TABLE signer (
    key bytea PRIMARY KEY,
    version int8 NOT NULL DEFAULT 0,
    body bytea NOT NULL DEFAULT '',
    unspent int8 NOT NULL DEFAULT 0,
    calls int8 NOT NULL DEFAULT 0,
    is_undecided bool NOT NULL DEFAULT false,
    is_refunding bool NOT NULL DEFAULT false,
    -- It is null unless there is credit to refund. It has no index, which every call would have to write.
    idle_since_s int8,
    -- The session that has lost most often in a row writes next, if it does so in time.
    next_session int8 NOT NULL DEFAULT 0,
    next_losses int4 NOT NULL DEFAULT 0,
    next_until_ms int8 NOT NULL DEFAULT 0
) WITH (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.02);
CREATE INDEX ON signer (is_undecided) WHERE is_undecided;
CREATE INDEX ON signer (key) WHERE is_refunding;

CREATE TABLE call (
    id bytea,
    signer bytea,
    body bytea NOT NULL,
    deadline_ms int8,
    instance int8,
    PRIMARY KEY (id, signer)
) WITH (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.02);
CREATE INDEX ON call (deadline_ms) WHERE deadline_ms IS NOT NULL;
CREATE INDEX ON call (instance) WHERE instance IS NOT NULL;

CREATE TABLE answer (call bytea, signer bytea, body bytea NOT NULL, until_ms int8 NOT NULL, PRIMARY KEY (call, signer));
ALTER TABLE answer ALTER body SET STORAGE EXTERNAL;
CREATE INDEX ON answer (until_ms);

-- The count at one hub is its body with its revenue added. Payments add to `total` and leave the version alone, so they
-- do not conflict with each other. `log_end` numbers their commits.
CREATE TABLE hub (
    id int4 PRIMARY KEY,
    version int8 NOT NULL DEFAULT 0,
    body bytea,
    fence int8,
    total int8 NOT NULL DEFAULT 0,
    log_end int8 NOT NULL DEFAULT 0,
    recoveries bytea
) WITH (fillfactor = 10);

CREATE TABLE revenue (
    hub int4,
    log_id int8,
    epoch int8,
    amount int8 NOT NULL,
    late int8 NOT NULL,
    checksum int8 NOT NULL,
    PRIMARY KEY (hub, log_id, epoch)
);

CREATE VIEW hub_with_revenue AS
SELECT id, version, body, total, log_end, r.* FROM hub LEFT JOIN LATERAL (
    SELECT epoch, sum(amount)::int8 AS amount, sum(late)::int8 AS late, (sum(checksum) % 2147483647)::int8 AS checksum
    FROM revenue WHERE revenue.hub = id GROUP BY epoch) r ON true;

-- Each pair's highest receipt of each epoch.
CREATE TABLE receipt (
    hub int4,
    account int8,
    epoch int8,
    total bytea NOT NULL,
    body bytea NOT NULL,
    log_id int8 NOT NULL,
    PRIMARY KEY (hub, account, epoch)
) WITH (fillfactor = 70);

-- What was taken from each pair, by the epochs on its receipts. Those that a root has paid are added to epoch 0.
CREATE TABLE pair (
    hub int4,
    account int8,
    epoch int8,
    taken int8 NOT NULL,
    checksum int8 NOT NULL,
    highest bytea NOT NULL,
    start bytea,
    PRIMARY KEY (hub, account, epoch)
) WITH (fillfactor = 70);

-- The attempts of bare vouchers, and their steps, so that one which is repeated is counted once.
CREATE TABLE attempt (key bytea PRIMARY KEY, body bytea NOT NULL, until_ms int8 NOT NULL);
CREATE TABLE step (key bytea PRIMARY KEY, body bytea NOT NULL, until_ms int8 NOT NULL);
CREATE INDEX ON step (until_ms);

CREATE TABLE record (
    name text PRIMARY KEY,
    version int8 NOT NULL,
    body bytea NOT NULL,
    written timestamptz NOT NULL DEFAULT now()
);

-- A day is counted from 1 January 1970, in UTC. A sale that is of no model has '' for it.
CREATE TABLE sale (
    day int4,
    route text,
    model text,
    hub int4,
    account int8,
    calls int8 NOT NULL,
    charged int8 NOT NULL,
    written_off int8 NOT NULL,
    checksum int8 NOT NULL,
    PRIMARY KEY (day, hub, account, route, model)
) WITH (fillfactor = 70);

CREATE TABLE received (day int4, hub int4, amount int8 NOT NULL, checksum int8 NOT NULL, PRIMARY KEY (day, hub))
    WITH (fillfactor = 20);
