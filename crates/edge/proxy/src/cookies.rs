//! To a client all providers are one site, so it would show each the cookies of the others.

use hyper::{
    HeaderMap,
    header::{HeaderValue, SET_COOKIE},
};

/// Gives each cookie a path under the provider's `prefix`.
pub fn confine(headers: &mut HeaderMap, prefix: &str) {
    let cookies = Vec::from_iter(headers.get_all(SET_COOKIE).iter().map(|it| under(prefix, it)));
    headers.remove(SET_COOKIE);
    // Python's cookie jars can read this obsolete header too.
    headers.remove("set-cookie2");
    headers.extend(cookies.into_iter().flatten().map(|it| (SET_COOKIE, it)));
}

fn under(prefix: &str, cookie: &HeaderValue) -> Option<HeaderValue> {
    let mut parts = cookie.to_str().ok()?.split(';');
    let (pair, mut path, mut others) = (parts.next()?, "", String::new());
    for part in parts {
        let (name, value) = part.split_once('=').unwrap_or((part, ""));
        match (&*name.trim().to_ascii_lowercase(), value.trim()) {
            ("path", value) => path = if value.starts_with('/') { value } else { "" },
            ("domain", _) => {}
            _ => others += &format!(";{part}"),
        }
    }
    format!("{pair}; Path={prefix}{}{others}", if path == "/" { "" } else { path }).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_goes_back_only_to_its_provider() {
        for (cookie, expected) in [
            ("id=1", "id=1; Path=/a"),
            ("id=1; HttpOnly; PATH = /; Domain=a.example", "id=1; Path=/a; HttpOnly"),
            ("id=1; path=/b; Path=/v1; Max-Age=5", "id=1; Path=/a/v1; Max-Age=5"),
            ("path=/; path=b", "path=/; Path=/a"),
        ] {
            let mut headers = HeaderMap::from_iter([(SET_COOKIE, cookie.parse().unwrap())]);
            confine(&mut headers, "/a");
            assert_eq!(headers[SET_COOKIE], expected);
        }
    }
}
