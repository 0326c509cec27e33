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
INSERT INTO meterline.answer VALUES ('\x01a2fd51b611733c8f194d6b23001718', '\xd2862c0dcf3319bf10b1681501c1a701f1e23ff867e8eac569e223aeec21a79e', '\x7b00000000c80003000000060000007365727665721a00000042617365485454502f302e3620507974686f6e2f332e31312e3704000000646174651d00000053756e2c203130204a616e20323032372030313a35383a343020474d540e000000636f6e74656e742d6c656e6774680100000034040000006e756c6c776f726b0451ea8e', 1799546920504);
INSERT INTO meterline.answer VALUES ('\x01a2fd51cecbc41cad076f5b8785aa85', '\xd1abfdd9803068dc4b40ca2ab544198d5e70ffd9757f6cda9477e003874c5730', '\x7b00000000c80003000000060000007365727665721a00000042617365485454502f302e3620507974686f6e2f332e31312e3704000000646174651d00000053756e2c203130204a616e20323032372030313a35383a343620474d540e000000636f6e74656e742d6c656e6774680100000034040000006e756c6c776f726b280ebab8', 1799546926748);
INSERT INTO meterline.answer VALUES ('\x01a2fd51e4774bdf4bae42fc83d0ee4d', '\xd2862c0dcf3319bf10b1681501c1a701f1e23ff867e8eac569e223aeec21a79e', '\x7b00000000c80003000000060000007365727665721a00000042617365485454502f302e3620507974686f6e2f332e31312e3704000000646174651d00000053756e2c203130204a616e20323032372030313a35383a353220474d540e000000636f6e74656e742d6c656e6774680100000034040000006e756c6c776f726b1ccbd07c', 1799546932294);
INSERT INTO meterline.call VALUES ('\x01a2fd51b611733c8f194d6b23001718', '\xd2862c0dcf3319bf10b1681501c1a701f1e23ff867e8eac569e223aeec21a79e', '\x0101000000b84559be382b1f61b53b71bad9cf55f60000000004000000000000050000002f776f726b00b84559be382b1f61b53b71bad9cf55f6fa00000000000000000000000000000000000000000000000000000000000000fa0000000000000000010278b651fda201000038de5afda2010000d4fa1d7f', 1799546920504, NULL);
INSERT INTO meterline.call VALUES ('\x01a2fd51b695000015e0be4b7b4f2040', '\xd2862c0dcf3319bf10b1681501c1a701f1e23ff867e8eac569e223aeec21a79e', '\x000000000001d3de5afda20100001e2497df', 1799546920659, NULL);
INSERT INTO meterline.call VALUES ('\x01a2fd51cecbc41cad076f5b8785aa85', '\xd1abfdd9803068dc4b40ca2ab544198d5e70ffd9757f6cda9477e003874c5730', '\x010100000053b7e742558a1b3c9792a85b51b4d04f0000000004000001000000050000002f776f726b0053b7e742558a1b3c9792a85b51b4d04ffa00000000000000000000000000000000000000000000000000000000000000fa00000000000000000102dcce51fda20100009cf65afda20100003440d916', 1799546926748, NULL);
INSERT INTO meterline.call VALUES ('\x01a2fd51cee700003267bf68d707210b', '\xd1abfdd9803068dc4b40ca2ab544198d5e70ffd9757f6cda9477e003874c5730', '\x000000000001e8f65afda20100001341ff8a', 1799546926824, NULL);
INSERT INTO meterline.call VALUES ('\x01a2fd51e4774bdf4bae42fc83d0ee4d', '\xd2862c0dcf3319bf10b1681501c1a701f1e23ff867e8eac569e223aeec21a79e', '\x010100000061668bf295bfd3c15b0944cdfa9bd3020000000004000000000000050000002f776f726b0061668bf295bfd3c15b0944cdfa9bd302fa00000000000000000000000000000000000000000000000000000000000000fa0000000000000000010286e451fda2010000460c5bfda2010000d3417f9f', 1799546932294, NULL);
INSERT INTO meterline.hub VALUES (0, 5, '\xcade060000000000cade060000000000000000000106000000000000000000000000010b000000cade0600000000000100000000000000000106000000000000000000000000000000000000000000000000000200000018b651fda2010000000000000000000075de51fda2010000cade060000000000000b0000000200000000000000000000000000000000000000000000000000000000cbd89c26', NULL, 451000, 3, NULL);
INSERT INTO meterline.lease VALUES (-5742222197834120399, 1799546340081);
INSERT INTO meterline.pair VALUES (0, 0, 8, 200250, 800883231, '\x0000000000030e3a', '\x0000000000000000');
INSERT INTO meterline.pair VALUES (0, 1, 11, 250000, 1948443823, '\x000000000003d090', '\x0000000000000000');
INSERT INTO meterline.pair VALUES (0, 0, 14, 750, 1185322020, '\x0000000000031128', '\x0000000000030e3a');
INSERT INTO meterline.receipt VALUES (0, 0, 8, '\x0000000000030e3a', '\x000000000000000000003a0e0300000000006da3ca3e33b4592e017d72696dc16aa4320d118928bd36d35efb787fd504db20ff6457f05776a9e2a0892d15c715315426b6e7475b5255449dc4dc276d06940f33c9b6d8cf2bf6e00000000000000000000000000000000000003a0e03000000000008000000852b3fe7b314171801000000000000004415ae9c14bf8655345877ae5d56138d7af28a29ed0840bcd8090959183ca55e23088ad26082fde24b1402a8adc3d7cacad6f5816571ab9bb2888f9a64e88903a016432e', 0);
INSERT INTO meterline.receipt VALUES (0, 1, 11, '\x000000000003d090', '\x0000010000000000000090d00300000000009e88e4ce273c53e2c2ab4b7ebcacba1f625bc176f0d85d6d91870566a9c1b42f4cfea4d362e6407d7d77c409a76bcedff8e5347a4f9894b580d491c6bb43690633c9b6d8cf2bf6e000000100000000000000000000000000000090d00300000000000b0000009aa564bc580eaa850100000000000000f981d3757f4217cb150fc615acf3c3902c24a959e22c55a114356ffc19ea71ec2054a7b5b13cdb2fdcf64ef90413430f587af02dccd2f90beff7197896a8cc05ca5dff5a', 1);
INSERT INTO meterline.receipt VALUES (0, 0, 14, '\x0000000000031128', '\x00000000000000000000281103000000000041cee05d1ff579963b82f0a05647a015b61c88ecefbb0f75626fe36ae406f488fa75354dd82a4e505a2f958f1a13b983096ffa6e5b93ea11cb85604af4a63f0833c9b6d8cf2bf6e0000000000000000000003a0e03000000000028110300000000000e0000005482cf16c144ee4d010000000000000095b1436b871cffcd1969bb96fb4228bf6b574e4aef289ffe602f55022949bf75ef2cdf08e9c765f8107c31a8868f1964029db234044966ea65db052668fc36038467481b', 2);
INSERT INTO meterline.received VALUES (20828, 0, 451000, 1529809008);
INSERT INTO meterline.record VALUES ('server run', 1, '\x313739393534363330362e3930373339302f3030303030303031', '2027-01-10 01:58:38.396793+00');
INSERT INTO meterline.record VALUES ('memo token', 1, '\x0126bbe9e648aa560f5091df99', '2027-01-10 01:58:40.231955+00');
INSERT INTO meterline.record VALUES ('memo hot key', 1, '\x01ff26d05bd55d8cab6f4c52793e031f441333b498b3512c923c1ff51494aad074e6982d66', '2027-01-10 01:58:40.251158+00');
INSERT INTO meterline.record VALUES ('ancestors', 1, '\x01000000c7a8061639db190d44c56e08', '2027-01-10 01:58:40.255987+00');
INSERT INTO meterline.record VALUES ('memo refunds are counted', 1, '\x01bdb551fda201000000962a769f', '2027-01-10 01:58:40.324696+00');
INSERT INTO meterline.record VALUES ('due since', 1, '\x015bc951fda201000039b37146', '2027-01-10 01:58:45.340642+00');
INSERT INTO meterline.record VALUES ('payouts and gaps', 2, '\x01010c000000000000000d00000000000000ff26d05bd55d8cab6f4c52793e031f441333b498b3512c923c1ff51494aad0748040075402000000010000000000cade060000000000010000005c510000cade060000000000e8030000000000005c510000000000006fb7cebd', '2027-01-10 01:58:54.260378+00');
INSERT INTO meterline.revenue VALUES (0, 2, 14, 750, 0, 419442510);
INSERT INTO meterline.sale VALUES (20828, 'refund', '', 0, 0, 1, 200000, 0, 102395742);
INSERT INTO meterline.sale VALUES (20828, '/work', '', 0, 1, 1, 250, 0, 1632732656);
INSERT INTO meterline.sale VALUES (20828, '/work', '', 0, 0, 2, 500, 0, 835536024);
INSERT INTO meterline.session VALUES (-5742222197834120399, 32, '{}', 17, 1799546334081);
INSERT INTO meterline.session VALUES (4532494051164482540, 12, '{}', 0, 1799546334260);
INSERT INTO meterline.signer VALUES ('\xd2862c0dcf3319bf10b1681501c1a701f1e23ff867e8eac569e223aeec21a79e', -1877023723275963959, '\xf4010000000000000000000000000000000000000000000000000000000000000000000000000000010000000000000000000000dce5426b000000000100000000000000000028110300000000000141cee05d1ff579963b82f0a05647a015b61c88ecefbb0f75626fe36ae406f488fa75354dd82a4e505a2f958f1a13b983096ffa6e5b93ea11cb85604af4a63f080e000000000000000000000000000000000000000000000000010300000000000000000001000000000000000000400d030000000000030000000000000026e6e5a4', 500, 3, false, false, NULL, 0, 0, 0);
INSERT INTO meterline.signer VALUES ('\xd1abfdd9803068dc4b40ca2ab544198d5e70ffd9757f6cda9477e003874c5730', -172305197987204457, '\x96cf0300000000000000000000000000000000000000000000000000000000000000000000000000010000000000000000000000d6e5426b000000000100000000000100000090d0030000000000019e88e4ce273c53e2c2ab4b7ebcacba1f625bc176f0d85d6d91870566a9c1b42f4cfea4d362e6407d7d77c409a76bcedff8e5347a4f9894b580d491c6bb4369060b00000000000000000000000000000000010000000000010000008ad103000000000070d57daa8125952160318dd26ea592f86395dcf8b62eb580e1d762d78490f4943936d13375969af6e1c44029ed2934f841f4ebdd65508add283cf9612aa2e25e27f4844b1835c60590e451fda20100000000000000000000000000000101000000000000000196cf0300000000000100000000000100000090d00300000000000000000000020000000000000097bacac4', 249750, 2, true, true, NULL, 0, 0, 0);
INSERT INTO meterline.store VALUES (1, '\x33c9b6d8cf2bf6e000000000c7a8061639db190d00000000000000001f000000373732383939323532393135353335373738322f31363338352f3136333837665b3527', NULL, 0, 0);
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
