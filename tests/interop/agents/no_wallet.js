// Makes the calls in its argument with the stock clients' own `fetch`, and prints each one's text and error.

import { ask } from "./clients.js";

const results = [];
for (const call of JSON.parse(process.argv[2])) {
  const result = { text: "" };
  try {
    for await (const piece of ask(undefined, call)) result.text += piece;
  } catch (error) {
    result.error = `${error} ${error.code}`;
  }
  results.push(result);
}
console.log(JSON.stringify(results));
