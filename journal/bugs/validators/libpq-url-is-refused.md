# URLs that psql takes were refused

State: fixed
Found by: an independent test with everyday tools
Cost: None

`target_session_attrs=primary`, `keepalives_count`, `gssencmode`, `client_encoding`, `sslsni` and `passfile` were refused, since the URL went to tokio-postgres, which reads another dialect.

The options are now translated, and password files are read. An option that asks for a protection which the program lacks is refused with the reason, and is never dropped.
The first version also divided `tcp_user_timeout` by 1,000, on the wrong guess that the library counts seconds. Its test showed that. It refused a missing password file too, which libpq leaves out.

Tests: `libpqs_options_are_followed_or_refused_with_the_reason` and `each_server_has_its_own_line_of_a_password_file`.
