// Reads ahead of a program that has fallen behind its stream, so that no need waits unseen.

/** A gateway waits a minute for its money. */
const BEHIND_MS = 10_000;
/** A wait for the server shows that nothing is left to catch up with, so it counts this many times. */
const WAIT_WEIGHT = 10;
const EVENTS_PER_READ = 256;
const MAX_LENGTH = 16 << 20;

export async function* withBacklog(source: AsyncIterator<string>): AsyncGenerator<string> {
  const events: string[] = [];
  let [length, lagMs] = [0, 0];
  let end: Promise<unknown> | undefined;
  const isBehind = () => lagMs > BEHIND_MS && length < MAX_LENGTH;
  for (;;) {
    for (let count = 0; !end && (events.length === 0 || (isBehind() && count < EVENTS_PER_READ)); count++) {
      const [askedAt, reading] = [performance.now(), source.next()];
      const next = await reading.catch(() => undefined);
      lagMs = Math.max(0, lagMs - WAIT_WEIGHT * (performance.now() - askedAt));
      if (next && !next.done) {
        events.push(next.value);
        length += next.value.length;
      } else {
        end = reading;
      }
    }
    const [event, givenAt] = [events.shift(), performance.now()];
    if (event === undefined) return void (await end);
    length -= event.length;
    yield event;
    lagMs = Math.min(BEHIND_MS + 1000, lagMs + performance.now() - givenAt);
  }
}
