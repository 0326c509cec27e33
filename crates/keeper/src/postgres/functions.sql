-- Each write is one call, so an instance that is paused holds no lock. The instances run the rules of selling. These
-- functions only check that what was read still holds, and save what was decided.
-- Locks are taken in this order: the session, signers by key, hubs by id, and then rows that belong to those.

CREATE FUNCTION now_ms() RETURNS int8 LANGUAGE sql AS
$$ SELECT (extract(epoch FROM clock_timestamp()) * 1000)::int8 $$;

-- It fails if no instance may take payments.
CREATE FUNCTION selling_now_ms() RETURNS int8 LANGUAGE plpgsql AS $$
DECLARE
    why text := (SELECT refusal FROM store);
BEGIN
    IF why IS NOT NULL THEN
        RAISE '%', why;
    END IF;
    RETURN now_ms();
END $$;

-- Returns the outcome if this commit has happened already. A repeat writes too, and so waits for the standby.
CREATE FUNCTION begin_commit(me int8, confirmed int8, number int8) RETURNS int4[] LANGUAGE plpgsql AS $$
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

-- Returns whether the database has the session's last confirmed commit. A server that has restarted shows commits which
-- its standby may lack, so this writes, and waits for the standby to have them all.
CREATE FUNCTION resume_session(me int8, confirmed int8, confirmed_ms int8) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO session (id, commits, used_ms) SELECT me, confirmed, 0 FROM store WHERE dropped_ms >= confirmed_ms
    ON CONFLICT DO NOTHING;
    UPDATE session SET used_ms = now_ms() WHERE id = me AND commits >= confirmed;
    RETURN found;
END $$;

CREATE TYPE signer_write AS (unit int4, key bytea, version int8, body bytea, unspent int8, calls int8,
    is_undecided bool, is_refunding bool, idle_since_s int8, is_empty bool, losses int4);
CREATE TYPE call_write AS (unit int4, id bytea, signer bytea, body bytea, deadline_ms int8, instance int8);
CREATE TYPE answer_write AS (unit int4, call bytea, signer bytea, body bytea, until_ms int8);
CREATE TYPE sale_write AS (unit int4, day int4, route text, model text, hub int4, account int8, calls int8,
    charged int8, written_off int8, checksum int8);
CREATE TYPE hub_bound AS (id int4, total int8, fence int8);
CREATE TYPE revenue_write AS (unit int4, hub int4, epoch int8, amount int8, late int8, checksum int8);
CREATE TYPE received_write AS (unit int4, day int4, hub int4, amount int8, checksum int8);
CREATE TYPE pair_write AS (unit int4, hub int4, account int8, epoch int8, taken int8, checksum int8, highest bytea,
    start bytea);
CREATE TYPE receipt_write AS (unit int4, hub int4, account int8, epoch int8, total bytea, body bytea);

CREATE FUNCTION add_to_pairs(pairs pair_write[], lost int4[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO pair AS p
    SELECT hub, account, epoch, sum(taken), sum(checksum) % 2147483647,
        (array_agg(highest ORDER BY highest DESC))[1], (array_agg(start ORDER BY start))[1]
    FROM unnest(pairs) WHERE unit <> ALL (lost) GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
    ON CONFLICT ON CONSTRAINT pair_pkey DO UPDATE
    SET taken = p.taken + excluded.taken, checksum = (p.checksum + excluded.checksum) % 2147483647,
        highest = greatest(p.highest, excluded.highest), start = least(p.start, excluded.start);
END $$;

-- A unit is all that a batch writes for one signer. It is saved only if that signer's version has not moved, and the
-- outcome lists those that were not. Unit 0 needs no signer. The whole batch fails if a hub has passed its bound.
CREATE FUNCTION save_batch(me int8, confirmed int8, number int8, new_version int8, lease_ms int8, turn_ms int8,
    signers signer_write[], calls call_write[], answers answer_write[], sales sale_write[], bounds hub_bound[],
    revenues revenue_write[], receiveds received_write[], receipts receipt_write[], pairs pair_write[], steps step[])
RETURNS int4[] LANGUAGE plpgsql AS $$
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

-- The new body holds the revenue before `folded`. `rise` is what it adds to the total besides, which must not
-- take that above `max_total`.
CREATE FUNCTION save_hub(me int8, confirmed int8, number int8, hub_id int4, old_version int8, new_body bytea,
    new_fence int8, folded int8, rise int8, max_total int8, new_recoveries bytea)
RETURNS int4[] LANGUAGE plpgsql AS $$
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

CREATE FUNCTION save_record(me int8, confirmed int8, number int8, record_name text, old_version int8, new_body bytea)
RETURNS int4[] LANGUAGE plpgsql AS $$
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
