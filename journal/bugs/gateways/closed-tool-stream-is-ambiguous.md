# A gateway cannot tell why a tool's stream was closed

State: open
Symptom: A paid tool runs on for a minute after a client cancels it by closing its stream. After a dropped connection the wallet waits for the stored answer, so a tool that then asks its client a question gets no reply.
Found by: an independent test of the clients

A client of the 2026 protocol cancels by closing its stream, an older one resumes after a break, and a wallet fetches the stored answer. The gateway sees the same closed connection each time, and reads on for the third, since to stop there would [lose a paid answer](long-call-lost-to-a-dropped-connection.md).

The cure is for the three wallets to say which it is: to report a close by their caller at once, and to show the break of a resumable stream. The second also needs the gateway to leave its own stream, since the official Python server serves only one. Neither was built.

Test, expected to fail: `test_a_tool_stops_soon_after_its_client_has_closed_its_stream`.
