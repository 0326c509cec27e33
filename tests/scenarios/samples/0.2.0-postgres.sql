SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE SCHEMA meterline;
ALTER SCHEMA meterline OWNER TO shop;
CREATE TYPE meterline.answer_write AS (
	unit integer,
	call bytea,
	signer bytea,
	body bytea,
	until_ms bigint
);
ALTER TYPE meterline.answer_write OWNER TO shop;
CREATE TYPE meterline.call_write AS (
	unit integer,
	id bytea,
	signer bytea,
	body bytea,
	deadline_ms bigint,
	instance bigint
);
ALTER TYPE meterline.call_write OWNER TO shop;
CREATE TYPE meterline.hub_bound AS (
	id integer,
	total bigint,
	fence bigint
);
ALTER TYPE meterline.hub_bound OWNER TO shop;
CREATE TYPE meterline.pair_write AS (
	unit integer,
	hub integer,
	account bigint,
	epoch bigint,
	taken bigint,
	checksum bigint,
	highest bytea,
	start bytea
);
ALTER TYPE meterline.pair_write OWNER TO shop;
CREATE TYPE meterline.receipt_write AS (
	unit integer,
	hub integer,
	account bigint,
	epoch bigint,
	total bytea,
	body bytea
);
ALTER TYPE meterline.receipt_write OWNER TO shop;
CREATE TYPE meterline.received_write AS (
	unit integer,
	day integer,
	hub integer,
	amount bigint,
	checksum bigint
);
ALTER TYPE meterline.received_write OWNER TO shop;
CREATE TYPE meterline.revenue_write AS (
	unit integer,
	hub integer,
	epoch bigint,
	amount bigint,
	late bigint,
	checksum bigint
);
ALTER TYPE meterline.revenue_write OWNER TO shop;
CREATE TYPE meterline.sale_write AS (
	unit integer,
	day integer,
	route text,
	model text,
	hub integer,
	account bigint,
	calls bigint,
	charged bigint,
	written_off bigint,
	checksum bigint
);
ALTER TYPE meterline.sale_write OWNER TO shop;
CREATE TYPE meterline.signer_write AS (
	unit integer,
	key bytea,
	version bigint,
	body bytea,
	unspent bigint,
	calls bigint,
	is_undecided boolean,
	is_refunding boolean,
	idle_since_s bigint,
	is_empty boolean,
	losses integer
);
ALTER TYPE meterline.signer_write OWNER TO shop;
CREATE FUNCTION meterline.add_to_pairs(pairs meterline.pair_write[], lost integer[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    INSERT INTO pair AS p
    SELECT hub, account, epoch, sum(taken), sum(checksum) % 2147483647,
        (array_agg(highest ORDER BY highest DESC))[1], (array_agg(start ORDER BY start))[1]
    FROM unnest(pairs) WHERE unit <> ALL (lost) GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
    ON CONFLICT ON CONSTRAINT pair_pkey DO UPDATE
    SET taken = p.taken + excluded.taken, checksum = (p.checksum + excluded.checksum) % 2147483647,
        highest = greatest(p.highest, excluded.highest), start = least(p.start, excluded.start);
END $$;
ALTER FUNCTION meterline.add_to_pairs(pairs meterline.pair_write[], lost integer[]) OWNER TO shop;
CREATE FUNCTION meterline.begin_commit(me bigint, confirmed bigint, number bigint) RETURNS integer[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    last session;
BEGIN
    INSERT INTO session (id, commits, used_ms) VALUES (me, 0, now_ms())
    ON CONFLICT (id) DO UPDATE SET used_ms = excluded.used_ms RETURNING * INTO last;
    IF last.commits NOT BETWEEN confirmed AND number THEN
        RAISE 'commit % of a session cannot follow its commit %', number, last.commits;
    END IF;
    RETURN CASE WHEN last.commits = number THEN last.outcome END;
END $$;
ALTER FUNCTION meterline.begin_commit(me bigint, confirmed bigint, number bigint) OWNER TO shop;
CREATE FUNCTION meterline.check_room() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    LOCK filler;
    INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 4000);
    TRUNCATE filler;
END $$;
ALTER FUNCTION meterline.check_room() OWNER TO shop;
CREATE FUNCTION meterline.checked_now_ms() RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
    why text := (SELECT refusal FROM store);
BEGIN
    IF why IS NOT NULL THEN
        RAISE '%', why;
    END IF;
    RETURN now_ms();
END $$;
ALTER FUNCTION meterline.checked_now_ms() OWNER TO shop;
CREATE FUNCTION meterline.now_ms() RETURNS bigint
    LANGUAGE sql
    AS $$ SELECT (extract(epoch FROM clock_timestamp()) * 1000)::int8 $$;
ALTER FUNCTION meterline.now_ms() OWNER TO shop;
CREATE FUNCTION meterline.resume_session(me bigint, confirmed bigint, confirmed_ms bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    INSERT INTO session (id, commits, used_ms) SELECT me, confirmed, 0 FROM store WHERE dropped_ms >= confirmed_ms
    ON CONFLICT DO NOTHING;
    UPDATE session SET used_ms = now_ms() WHERE id = me AND commits >= confirmed;
    RETURN found;
END $$;
ALTER FUNCTION meterline.resume_session(me bigint, confirmed bigint, confirmed_ms bigint) OWNER TO shop;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE meterline.step (
    key bytea NOT NULL,
    body bytea NOT NULL,
    until_ms bigint NOT NULL
);
ALTER TABLE meterline.step OWNER TO shop;
CREATE FUNCTION meterline.write_batch(me bigint, confirmed bigint, number bigint, new_version bigint, lease_ms bigint, turn_ms bigint, signers meterline.signer_write[], calls meterline.call_write[], answers meterline.answer_write[], sales meterline.sale_write[], bounds meterline.hub_bound[], revenues meterline.revenue_write[], receiveds meterline.received_write[], receipts meterline.receipt_write[], pairs meterline.pair_write[], steps meterline.step[]) RETURNS integer[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    lost int4[] := begin_commit(me, confirmed, number);
    locked_ms int8;
    patience CONSTANT int4 := 3;
BEGIN
    IF lost IS NOT NULL THEN
        RETURN lost;
    END IF;
    -- It waits only for new signers, and for those that it keeps losing. This locks them in order, and changes no row.
    INSERT INTO signer (key) SELECT key FROM unnest(signers) WHERE version = 0 OR losses > patience ORDER BY key
    ON CONFLICT (key) DO UPDATE SET version = 0 WHERE false;
    locked_ms := now_ms();
    WITH unchanged AS (
        SELECT w.* FROM unnest(signers) w JOIN signer s USING (key, version)
        WHERE s.next_until_ms < locked_ms OR s.next_session = me FOR NO KEY UPDATE OF s SKIP LOCKED),
    won AS (
        UPDATE signer s SET version = new_version, body = w.body, unspent = w.unspent, calls = w.calls,
            is_undecided = w.is_undecided, is_refunding = w.is_refunding, idle_since_s = w.idle_since_s, next_until_ms = 0
        FROM unchanged w WHERE s.key = w.key RETURNING w.unit)
    SELECT ARRAY(SELECT unit FROM unnest(signers) EXCEPT SELECT unit FROM won) INTO lost;
    IF lost <> '{}' THEN
        UPDATE signer s SET next_session = me, next_losses = w.losses, next_until_ms = locked_ms + turn_ms
        FROM unnest(signers) w
        WHERE s.key = w.key AND w.unit = ANY (lost) AND w.losses > patience
            AND (s.next_until_ms < locked_ms OR s.next_losses < w.losses);
    END IF;
    INSERT INTO call SELECT id, signer, body, deadline_ms, instance FROM unnest(calls)
    WHERE unit <> ALL (lost) AND body IS NOT NULL
    ON CONFLICT (id, signer) DO UPDATE
    SET body = excluded.body, deadline_ms = excluded.deadline_ms, instance = excluded.instance;
    DELETE FROM call c USING unnest(calls) w
    WHERE (c.id, c.signer) = (w.id, w.signer) AND w.unit <> ALL (lost) AND w.body IS NULL;
    DELETE FROM signer s USING unnest(signers) w
    WHERE s.key = w.key AND (w.is_empty OR w.unit = ANY (lost)) AND s.version IN (0, new_version);
    INSERT INTO answer SELECT call, signer, body, until_ms FROM unnest(answers) WHERE unit <> ALL (lost)
    ON CONFLICT DO NOTHING;
    INSERT INTO sale AS s
    SELECT day, route, model, hub, account, sum(w.calls), sum(charged), sum(written_off), sum(checksum)
    FROM unnest(sales) w WHERE unit <> ALL (lost) GROUP BY 1, 2, 3, 4, 5
    ON CONFLICT ON CONSTRAINT sale_pkey DO UPDATE
    SET calls = s.calls + excluded.calls, charged = s.charged + excluded.charged,
        written_off = s.written_off + excluded.written_off, checksum = (s.checksum + excluded.checksum) % 2147483647;
    IF bounds <> '{}' THEN
        PERFORM add_to_pairs(pairs, lost);
        INSERT INTO hub (id) SELECT id FROM unnest(bounds) ORDER BY id
        ON CONFLICT (id) DO UPDATE SET version = 0 WHERE false;
        IF EXISTS (
            SELECT FROM unnest(bounds) b JOIN hub h USING (id) WHERE h.total > b.total OR h.fence IS DISTINCT FROM b.fence
        ) THEN
            RAISE serialization_failure;
        END IF;
        INSERT INTO revenue SELECT w.hub, h.log_end, epoch, sum(amount), sum(late), sum(checksum)
        FROM unnest(revenues) w JOIN hub h ON h.id = w.hub WHERE unit <> ALL (lost) GROUP BY 1, 2, 3;
        INSERT INTO receipt AS r
        SELECT DISTINCT ON (1, 2, 3) w.hub, account, epoch, w.total, w.body, h.log_end
        FROM unnest(receipts) w JOIN hub h ON h.id = w.hub WHERE unit <> ALL (lost) ORDER BY 1, 2, 3, 4 DESC
        ON CONFLICT ON CONSTRAINT receipt_pkey DO UPDATE
        SET total = excluded.total, body = excluded.body, log_id = excluded.log_id WHERE r.total <= excluded.total;
        INSERT INTO received AS r SELECT day, hub, sum(amount), sum(checksum)
        FROM unnest(receiveds) WHERE unit <> ALL (lost) GROUP BY 1, 2
        ON CONFLICT (day, hub) DO UPDATE
        SET amount = r.amount + excluded.amount, checksum = (r.checksum + excluded.checksum) % 2147483647;
        INSERT INTO step SELECT * FROM unnest(steps);
        UPDATE hub h SET log_end = log_end + 1,
            total = h.total + (SELECT coalesce(sum(amount), 0) FROM revenue r WHERE (r.hub, log_id) = (h.id, log_end))
        FROM unnest(bounds) b WHERE h.id = b.id;
    END IF;
    IF lease_ms IS NOT NULL THEN
        INSERT INTO lease VALUES (me, now_ms() + lease_ms)
        ON CONFLICT (instance) DO UPDATE SET until_ms = excluded.until_ms;
    END IF;
    UPDATE session
    SET commits = number, outcome = lost,
        records = records + (cardinality(signers) > cardinality(lost) OR bounds <> '{}')::int
    WHERE id = me;
    RETURN lost;
END $$;
ALTER FUNCTION meterline.write_batch(me bigint, confirmed bigint, number bigint, new_version bigint, lease_ms bigint, turn_ms bigint, signers meterline.signer_write[], calls meterline.call_write[], answers meterline.answer_write[], sales meterline.sale_write[], bounds meterline.hub_bound[], revenues meterline.revenue_write[], receiveds meterline.received_write[], receipts meterline.receipt_write[], pairs meterline.pair_write[], steps meterline.step[]) OWNER TO shop;
CREATE FUNCTION meterline.write_hub(me bigint, confirmed bigint, number bigint, hub_id integer, old_version bigint, new_body bytea, new_fence bigint, folded bigint, rise bigint, max_total bigint, new_recoveries bytea) RETURNS integer[]
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF begin_commit(me, confirmed, number) IS NULL THEN
        INSERT INTO hub AS h VALUES (hub_id, 1, new_body, new_fence, rise, 0, new_recoveries)
        ON CONFLICT (id) DO UPDATE SET version = h.version + 1, body = new_body, fence = new_fence,
            total = h.total + rise, recoveries = coalesce(new_recoveries, h.recoveries)
        WHERE h.version = old_version AND (rise = 0 OR h.total + rise <= max_total);
        IF NOT found THEN
            RAISE serialization_failure;
        END IF;
        DELETE FROM revenue WHERE hub = hub_id AND log_id < folded;
        UPDATE session SET commits = number WHERE id = me;
    END IF;
    RETURN '{}';
END $$;
ALTER FUNCTION meterline.write_hub(me bigint, confirmed bigint, number bigint, hub_id integer, old_version bigint, new_body bytea, new_fence bigint, folded bigint, rise bigint, max_total bigint, new_recoveries bytea) OWNER TO shop;
CREATE FUNCTION meterline.write_record(me bigint, confirmed bigint, number bigint, record_name text, old_version bigint, new_body bytea) RETURNS integer[]
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF begin_commit(me, confirmed, number) IS NULL THEN
        INSERT INTO record AS r VALUES (record_name, 1, new_body)
        ON CONFLICT (name) DO UPDATE SET version = r.version + 1, body = new_body, written = now()
        WHERE r.version = old_version;
        IF NOT found THEN
            RAISE serialization_failure;
        END IF;
        UPDATE session SET commits = number WHERE id = me;
    END IF;
    RETURN '{}';
END $$;
ALTER FUNCTION meterline.write_record(me bigint, confirmed bigint, number bigint, record_name text, old_version bigint, new_body bytea) OWNER TO shop;
CREATE TABLE meterline.answer (
    call bytea NOT NULL,
    signer bytea NOT NULL,
    body bytea NOT NULL,
    until_ms bigint NOT NULL
);
ALTER TABLE ONLY meterline.answer ALTER COLUMN body SET STORAGE EXTERNAL;
ALTER TABLE meterline.answer OWNER TO shop;
CREATE TABLE meterline.attempt (
    key bytea NOT NULL,
    body bytea NOT NULL,
    until_ms bigint NOT NULL
);
ALTER TABLE meterline.attempt OWNER TO shop;
CREATE TABLE meterline.call (
    id bytea NOT NULL,
    signer bytea NOT NULL,
    body bytea NOT NULL,
    deadline_ms bigint,
    instance bigint
)
WITH (fillfactor='70', autovacuum_vacuum_scale_factor='0.02');
ALTER TABLE meterline.call OWNER TO shop;
CREATE UNLOGGED TABLE meterline.filler (
    body text
);
ALTER TABLE meterline.filler OWNER TO shop;
CREATE TABLE meterline.hub (
    id integer NOT NULL,
    version bigint DEFAULT 0 NOT NULL,
    body bytea,
    fence bigint,
    total bigint DEFAULT 0 NOT NULL,
    log_end bigint DEFAULT 0 NOT NULL,
    recoveries bytea
)
WITH (fillfactor='10');
ALTER TABLE meterline.hub OWNER TO shop;
CREATE TABLE meterline.revenue (
    hub integer NOT NULL,
    log_id bigint NOT NULL,
    epoch bigint NOT NULL,
    amount bigint NOT NULL,
    late bigint NOT NULL,
    checksum bigint NOT NULL
);
ALTER TABLE meterline.revenue OWNER TO shop;
CREATE VIEW meterline.hub_with_revenue AS
 SELECT hub.id,
    hub.version,
    hub.body,
    hub.total,
    hub.log_end,
    r.epoch,
    r.amount,
    r.late,
    r.checksum
   FROM (meterline.hub
     LEFT JOIN LATERAL ( SELECT revenue.epoch,
            (sum(revenue.amount))::bigint AS amount,
            (sum(revenue.late))::bigint AS late,
            ((sum(revenue.checksum) % (2147483647)::numeric))::bigint AS checksum
           FROM meterline.revenue
          WHERE (revenue.hub = hub.id)
          GROUP BY revenue.epoch) r ON (true));
ALTER TABLE meterline.hub_with_revenue OWNER TO shop;
CREATE TABLE meterline.lease (
    instance bigint NOT NULL,
    until_ms bigint NOT NULL
)
WITH (fillfactor='20');
ALTER TABLE meterline.lease OWNER TO shop;
CREATE TABLE meterline.pair (
    hub integer NOT NULL,
    account bigint NOT NULL,
    epoch bigint NOT NULL,
    taken bigint NOT NULL,
    checksum bigint NOT NULL,
    highest bytea NOT NULL,
    start bytea
)
WITH (fillfactor='70');
ALTER TABLE meterline.pair OWNER TO shop;
CREATE TABLE meterline.receipt (
    hub integer NOT NULL,
    account bigint NOT NULL,
    epoch bigint NOT NULL,
    total bytea NOT NULL,
    body bytea NOT NULL,
    log_id bigint NOT NULL
)
WITH (fillfactor='70');
ALTER TABLE meterline.receipt OWNER TO shop;
CREATE TABLE meterline.received (
    day integer NOT NULL,
    hub integer NOT NULL,
    amount bigint NOT NULL,
    checksum bigint NOT NULL
)
WITH (fillfactor='20');
ALTER TABLE meterline.received OWNER TO shop;
CREATE TABLE meterline.record (
    name text NOT NULL,
    version bigint NOT NULL,
    body bytea NOT NULL,
    written timestamp with time zone DEFAULT now() NOT NULL
);
ALTER TABLE meterline.record OWNER TO shop;
CREATE TABLE meterline.sale (
    day integer NOT NULL,
    route text NOT NULL,
    model text NOT NULL,
    hub integer NOT NULL,
    account bigint NOT NULL,
    calls bigint NOT NULL,
    charged bigint NOT NULL,
    written_off bigint NOT NULL,
    checksum bigint NOT NULL
)
WITH (fillfactor='70');
ALTER TABLE meterline.sale OWNER TO shop;
CREATE TABLE meterline.session (
    id bigint NOT NULL,
    commits bigint NOT NULL,
    outcome integer[] DEFAULT '{}'::integer[] NOT NULL,
    records bigint DEFAULT 0 NOT NULL,
    used_ms bigint NOT NULL
)
WITH (fillfactor='20');
ALTER TABLE meterline.session OWNER TO shop;
CREATE TABLE meterline.signer (
    key bytea NOT NULL,
    version bigint DEFAULT 0 NOT NULL,
    body bytea DEFAULT '\x'::bytea NOT NULL,
    unspent bigint DEFAULT 0 NOT NULL,
    calls bigint DEFAULT 0 NOT NULL,
    is_undecided boolean DEFAULT false NOT NULL,
    is_refunding boolean DEFAULT false NOT NULL,
    idle_since_s bigint,
    next_session bigint DEFAULT 0 NOT NULL,
    next_losses integer DEFAULT 0 NOT NULL,
    next_until_ms bigint DEFAULT 0 NOT NULL
)
WITH (fillfactor='70', autovacuum_vacuum_scale_factor='0.02');
ALTER TABLE meterline.signer OWNER TO shop;
CREATE TABLE meterline.store (
    format integer NOT NULL,
    body bytea NOT NULL,
    refusal text,
    records bigint NOT NULL,
    dropped_ms bigint DEFAULT 0 NOT NULL
);
ALTER TABLE meterline.store OWNER TO shop;
INSERT INTO meterline.answer VALUES ('\x01a2f91c12d6cd26afee47487dcb6713', '\x2dc684c0b4e58090556fb19365e7426a27b4171bdb6549791025fae00081c16a', '\x7b00000000c80003000000060000007365727665721a00000042617365485454502f302e3620507974686f6e2f332e31312e3704000000646174651d0000005361742c203039204a616e20323032372030363a32313a333620474d540e000000636f6e74656e742d6c656e6774680100000034040000006e756c6c776f726b14561a4f', 1799476296434);
INSERT INTO meterline.answer VALUES ('\x01a2f91c2b919567cecc020af9b8feac', '\x648324c3a0dc2d9218098d1ec3f43beaa12d80bb24221ef56ac2c63feee63b8d', '\x7b00000000c80003000000060000007365727665721a00000042617365485454502f302e3620507974686f6e2f332e31312e3704000000646174651d0000005361742c203039204a616e20323032372030363a32313a343220474d540e000000636f6e74656e742d6c656e6774680100000034040000006e756c6c776f726b515252a9', 1799476302702);
INSERT INTO meterline.answer VALUES ('\x01a2f91c417986054e3508b07db2a06f', '\x2dc684c0b4e58090556fb19365e7426a27b4171bdb6549791025fae00081c16a', '\x7b00000000c80003000000060000007365727665721a00000042617365485454502f302e3620507974686f6e2f332e31312e3704000000646174651d0000005361742c203039204a616e20323032372030363a32313a343820474d540e000000636f6e74656e742d6c656e6774680100000034040000006e756c6c776f726b866f5395', 1799476308318);
INSERT INTO meterline.call VALUES ('\x01a2f91c12d6cd26afee47487dcb6713', '\x2dc684c0b4e58090556fb19365e7426a27b4171bdb6549791025fae00081c16a', '\x0101000000de15e143617175bbf74874b4c37cf42b0000000004000000000000050000002f776f726b00de15e143617175bbf74874b4c37cf42bfa00000000000000000000000000000000000000000000000000000000000000fa0000000000000000010232131cf9a2010000f23a25f9a20100001f2fb22e', 1799476296434, NULL);
INSERT INTO meterline.call VALUES ('\x01a2f91c1358000049c22466ab55a6a6', '\x2dc684c0b4e58090556fb19365e7426a27b4171bdb6549791025fae00081c16a', '\x000000000001543b25f9a20100000b990ac4', 1799476296532, NULL);
INSERT INTO meterline.call VALUES ('\x01a2f91c2b919567cecc020af9b8feac', '\x648324c3a0dc2d9218098d1ec3f43beaa12d80bb24221ef56ac2c63feee63b8d', '\x0101000000bb15dff8d0ab714596ac02448f5867870000000004000001000000050000002f776f726b00bb15dff8d0ab714596ac02448f586787fa00000000000000000000000000000000000000000000000000000000000000fa00000000000000000102ae2b1cf9a20100006e5325f9a20100006ef52b5c', 1799476302702, NULL);
INSERT INTO meterline.call VALUES ('\x01a2f91c2bca00007bba090e623eb85c', '\x648324c3a0dc2d9218098d1ec3f43beaa12d80bb24221ef56ac2c63feee63b8d', '\x000000000001b85325f9a2010000c1cf235b', 1799476302776, NULL);
INSERT INTO meterline.call VALUES ('\x01a2f91c417986054e3508b07db2a06f', '\x2dc684c0b4e58090556fb19365e7426a27b4171bdb6549791025fae00081c16a', '\x0101000000cc680a6b5c04462562e8dcf84825ef000000000004000000000000050000002f776f726b00cc680a6b5c04462562e8dcf84825ef00fa00000000000000000000000000000000000000000000000000000000000000fa000000000000000001029e411cf9a20100005e6925f9a20100006a0dd095', 1799476308318, NULL);
INSERT INTO meterline.hub VALUES (0, 5, '\xcade060000000000cade060000000000000000000106000000000000000000000000010b000000cade06000000000001000000000000000001060000000000000000000000000000000000000000000000000002000000ec121cf9a20100000000000000000000583b1cf9a2010000cade060000000000000b00000002000000000000000000000000000000000000000000000000000000006aa223ff', NULL, 451000, 3, NULL);
INSERT INTO meterline.lease VALUES (-8373134489683451389, 1799475716136);
INSERT INTO meterline.pair VALUES (0, 0, 8, 200250, 800883231, '\x0000000000030e3a', '\x0000000000000000');
INSERT INTO meterline.pair VALUES (0, 1, 11, 250000, 1948443823, '\x000000000003d090', '\x0000000000000000');
INSERT INTO meterline.pair VALUES (0, 0, 14, 750, 1185322020, '\x0000000000031128', '\x0000000000030e3a');
INSERT INTO meterline.receipt VALUES (0, 0, 8, '\x0000000000030e3a', '\x000000000000000000003a0e0300000000009cacf8a59e347763f1c4a7a3f694c2ab1d52f819c7e5eddd6e938a46d7c4471ad1cd323e74b23db0408aab6c5b0a1d30296d78be31842b505ea4a83366b2090435643758a942a30b0000000000000000000000000000000000003a0e0300000000000800000020f1d40848f467130100000000000000b33b6e221639d038f32fb953b9f9e6bfd9aaa5193bf14e671f4a3a00042d1ae06c0d2fdd7c7c295479dd0fab361c2ae44fcca5c4ae585e74164e5dbc4eefc7061d85a2ab', 0);
INSERT INTO meterline.receipt VALUES (0, 1, 11, '\x000000000003d090', '\x0000010000000000000090d00300000000000ca0251d639fedd02a5429af54c57d86b417c5862a7bb2c9274baa3f3b0cf19b993dfec3f7d35f4392e4eff4ca0dae5c23ae9d788154618698ca88ce832e240735643758a942a30b00000100000000000000000000000000000090d00300000000000b000000e803f5ff8b0dfeac01000000000000008f675ed9e500524d3755961d428ff28b3e3a365e6da54d175a167a3125a245116758f2aadbf68bde4d816bc13a209b8babda34f04a4f6fe5e3b7a109bfe3b5081a5c6ef0', 1);
INSERT INTO meterline.receipt VALUES (0, 0, 14, '\x0000000000031128', '\x000000000000000000002811030000000000509ce58a57dacbe99e94cae73441ed07ba1f65dd6b1c6aaf6ccdb958e80e8d0391d77e31cc76cc2e987d5fa39ed3863a800e2903aa7c2429036e7cb0aaf2c20c35643758a942a30b000000000000000000003a0e03000000000028110300000000000e0000006ba22854732ba06f0100000000000000cd23a4d9149a09a54076e1023a80c9deb50f1c6273da2e95470ec5d86a814459f6f5d504acbedb557e74c5f947dec1604aade321d4d6d346f113f2a24edf2908dc065eb1', 2);
INSERT INTO meterline.received VALUES (20827, 0, 451000, 1801828979);
INSERT INTO meterline.record VALUES ('payouts', 1, '\x01060000000000000006000000000000000878540d7b6adfd8f723495d2ae2b73a827847f7d592c275e29019d6a93e36bb684407540200000000000000000000001a1fb130', '2027-01-09 06:21:36.23299+00');
INSERT INTO meterline.record VALUES ('due since', 1, '\x0117261cf9a2010000170ded8b', '2027-01-09 06:21:41.272146+00');
INSERT INTO meterline.revenue VALUES (0, 2, 14, 750, 0, 419442510);
INSERT INTO meterline.sale VALUES (20827, 'refund', '', 0, 0, 1, 200000, 0, 139895894);
INSERT INTO meterline.sale VALUES (20827, '/work', '', 0, 1, 1, 250, 0, 1427087270);
INSERT INTO meterline.sale VALUES (20827, '/work', '', 0, 0, 2, 500, 0, 1208055725);
INSERT INTO meterline.session VALUES (-8373134489683451389, 32, '{}', 17, 1799475710135);
INSERT INTO meterline.session VALUES (8885182188860875754, 7, '{}', 0, 1799475706713);
INSERT INTO meterline.signer VALUES ('\x648324c3a0dc2d9218098d1ec3f43beaa12d80bb24221ef56ac2c63feee63b8d', 6952879088412194413, '\x96cf0300000000000000000000000000000000000000000000000000000000000000000000000000010000000000000000000000f6d1416b000000000100000000000100000090d0030000000000010ca0251d639fedd02a5429af54c57d86b417c5862a7bb2c9274baa3f3b0cf19b993dfec3f7d35f4392e4eff4ca0dae5c23ae9d788154618698ca88ce832e24070b00000000000000000000000000000000010000000000010000008ad10300000000002390e6f16bfd30165beb29a5f3328232f83388ebfd8fe9f09e196a4bc082efb3c7ffd2d0123e8560feec050256701077e8146f03195d91dbb407ba5d30108766e2f4e9fd88fd0e0db9411cf9a20100000000000000000000000000000101000000000000000196cf0300000000000100000000000100000090d00300000000000000000000020000000000000036c12e26', 249750, 2, true, true, NULL, 0, 0, 0);
INSERT INTO meterline.signer VALUES ('\x2dc684c0b4e58090556fb19365e7426a27b4171bdb6549791025fae00081c16a', 5588026259746144851, '\xf4010000000000000000000000000000000000000000000000000000000000000000000000000000010000000000000000000000fcd1416b0000000001000000000000000000281103000000000001509ce58a57dacbe99e94cae73441ed07ba1f65dd6b1c6aaf6ccdb958e80e8d0391d77e31cc76cc2e987d5fa39ed3863a800e2903aa7c2429036e7cb0aaf2c20c0e000000000000000000000000000000000000000000000000010300000000000000000001000000000000000000400d03000000000003000000000000005548a88b', 500, 3, false, false, NULL, 0, 0, 0);
INSERT INTO meterline.store VALUES (1, '\x35643758a942a30b000000001c5150f48eef6cd800000000000000001f000000373732383638393230343239353735313336362f31363338352f3136333837abab558f', NULL, 0, 0);
ALTER TABLE ONLY meterline.answer
    ADD CONSTRAINT answer_pkey PRIMARY KEY (call, signer);
ALTER TABLE ONLY meterline.attempt
    ADD CONSTRAINT attempt_pkey PRIMARY KEY (key);
ALTER TABLE ONLY meterline.call
    ADD CONSTRAINT call_pkey PRIMARY KEY (id, signer);
ALTER TABLE ONLY meterline.hub
    ADD CONSTRAINT hub_pkey PRIMARY KEY (id);
ALTER TABLE ONLY meterline.lease
    ADD CONSTRAINT lease_pkey PRIMARY KEY (instance);
ALTER TABLE ONLY meterline.pair
    ADD CONSTRAINT pair_pkey PRIMARY KEY (hub, account, epoch);
ALTER TABLE ONLY meterline.receipt
    ADD CONSTRAINT receipt_pkey PRIMARY KEY (hub, account, epoch);
ALTER TABLE ONLY meterline.received
    ADD CONSTRAINT received_pkey PRIMARY KEY (day, hub);
ALTER TABLE ONLY meterline.record
    ADD CONSTRAINT record_pkey PRIMARY KEY (name);
ALTER TABLE ONLY meterline.revenue
    ADD CONSTRAINT revenue_pkey PRIMARY KEY (hub, log_id, epoch);
ALTER TABLE ONLY meterline.sale
    ADD CONSTRAINT sale_pkey PRIMARY KEY (day, hub, account, route, model);
ALTER TABLE ONLY meterline.session
    ADD CONSTRAINT session_pkey PRIMARY KEY (id);
ALTER TABLE ONLY meterline.signer
    ADD CONSTRAINT signer_pkey PRIMARY KEY (key);
ALTER TABLE ONLY meterline.step
    ADD CONSTRAINT step_pkey PRIMARY KEY (key);
ALTER TABLE ONLY meterline.store
    ADD CONSTRAINT store_pkey PRIMARY KEY (format);
CREATE INDEX answer_until_ms_idx ON meterline.answer USING btree (until_ms);
CREATE INDEX call_deadline_ms_idx ON meterline.call USING btree (deadline_ms) WHERE (deadline_ms IS NOT NULL);
CREATE INDEX call_instance_idx ON meterline.call USING btree (instance) WHERE (instance IS NOT NULL);
CREATE INDEX signer_is_undecided_idx ON meterline.signer USING btree (is_undecided) WHERE is_undecided;
CREATE INDEX signer_key_idx ON meterline.signer USING btree (key) WHERE is_refunding;
CREATE INDEX step_until_ms_idx ON meterline.step USING btree (until_ms);
