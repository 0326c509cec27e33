//! Finds the price of a request, and refuses routes that would give work away.
//!
//! APIs accept many spellings of one path. If the gateway took one of them for another path, a free
//! route could lead to priced work. So it ignores what APIs commonly ignore, and refuses what they
//! disagree on.

use std::{collections::BTreeMap, fmt, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hyper::{Method, Uri, header::HeaderName};
use meterline_protocol::Amount;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use crate::billing::{CostUnit, Endpoint, Format, Model, Money, Server, ToolPrices, dollars};

/// The methods in IANA's registry, and those that caches add. A route with any other would match
/// nothing, and its requests would fall to a later route.
const METHODS: &str = "GET HEAD POST PUT PATCH DELETE OPTIONS QUERY TRACE CONNECT ACL \
    BASELINE-CONTROL BIND CHECKIN CHECKOUT COPY LABEL LINK LOCK MERGE MKACTIVITY MKCALENDAR MKCOL \
    MKREDIRECTREF MKWORKSPACE MOVE ORDERPATCH PROPFIND PROPPATCH REBIND REPORT SEARCH UNBIND \
    UNCHECKOUT UNLINK UNLOCK UPDATE UPDATEREDIRECTREF VERSION-CONTROL PURGE BAN";

/// One `[[route]]` of the gateway's configuration.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouteConfig {
    method: Option<String>,
    path: String,
    per_request: Option<Money>,
    most: Option<Money>,
    cost_header: Option<String>,
    cost_unit: Option<CostUnit>,
    format: Option<Format>,
    /// With this, the route is an MCP endpoint.
    tools: Option<BTreeMap<String, Money>>,
    #[serde(default)]
    methods: BTreeMap<String, Money>,
    #[serde(default)]
    free_errors: Vec<String>,
    /// With this, a payer that makes the API fail partway pays for the part that it got. That gain was
    /// not measured. It is off because an honest payer would then pay for an API's crash. Turn it on if a
    /// request can make the API fail after useful output. See `journal/decisions/paying-over-http.md`.
    #[serde(default)]
    earned_at_first_byte: bool,
    /// With this, an API that ends its answers by closing the connection can be sold. It is off because
    /// a payer is then charged for the part before a crash, and takes it for the whole. Turn it on if the
    /// API cannot send a length or chunks. See `journal/bugs/gateways/crash-without-framing.md`.
    #[serde(default)]
    allow_unframed: bool,
}

pub enum Price {
    Free(Free),
    PerRequest(RequestPrice),
    PerToken(Arc<Endpoint>),
    PerTool(Arc<ToolPrices>),
}

pub enum Free {
    /// A route of the provider's, which is passed on as it came.
    Configured,
    ModelList,
    /// The model server's own list, where the provider has given that path a route.
    ServersModelList,
    TokenCount(Arc<Endpoint>),
}

#[derive(Clone)]
pub struct RequestPrice {
    /// What is paid first. It is also the charge, unless the API names a lower one.
    pub amount: Amount,
    pub cost_header: Option<HeaderName>,
    pub cost_unit: Option<CostUnit>,
    /// Whether the price is earned even if the API breaks its answer off.
    pub earned_at_first_byte: bool,
    /// Whether an answer with neither a length nor chunks is sold.
    pub allow_unframed: bool,
}

pub struct Route {
    /// `None` matches any method but `TRACE` and `TRACK`.
    method: Option<Method>,
    /// The pattern as it was configured.
    pub path: String,
    segments: Vec<Vec<u8>>,
    /// Whether the route also covers every path below it.
    is_wildcard: bool,
    pub price: Price,
}

/// The first route that matches a request decides its price.
pub struct Routes(pub Vec<Route>);

const MODELS: &str = "/v1/models";

impl Routes {
    /// Puts the models' routes first, then the configured ones, and the model server's free ones last.
    pub fn new(
        configured: &[RouteConfig],
        server: Option<Server>,
        models: &[Model],
    ) -> Result<Self> {
        let mut routes = Vec::new();
        for &format in server.map_or(&[][..], Server::formats) {
            let endpoint = Endpoint::new(server.expect("it has formats"), format, models);
            if !endpoint.is_empty() {
                routes.push(Route::new(
                    Some(Method::POST),
                    format.path(),
                    Price::PerToken(endpoint.into()),
                )?);
            }
        }
        for config in configured {
            let route = config.route(server, models);
            routes.push(route.with_context(|| format!("the route `{}`", config.path))?);
        }
        for (index, route) in routes.iter().enumerate() {
            if let Some(earlier) = routes[..index].iter().find(|earlier| earlier.shadows(route)) {
                bail!(
                    "the route `{earlier}` matches requests that `{route}` should price: the first \
                     match decides, so put the narrower route first, or remove one"
                );
            }
            if let Some(priced) = routes.iter().find(|other| route.exposes(other)) {
                let goods =
                    if matches!(priced.price, Price::PerTool(_)) { "tools" } else { "models" };
                bail!(
                    "the free route `{route}` would give the {goods} away: servers have other paths \
                     that do the work of `{priced}`, so list each free path by itself"
                );
            }
        }
        if let Some(server) = server {
            routes.push(Route::new(Some(Method::GET), MODELS, Price::Free(Free::ModelList))?);
            for &format in server.formats() {
                let endpoint = Endpoint::new(server, format, models).only_counting();
                if let Some(path) = format.count_path().filter(|_| !endpoint.is_empty()) {
                    let price = Price::Free(Free::TokenCount(endpoint.into()));
                    routes.push(Route::new(Some(Method::POST), path, price)?);
                }
            }
        }
        Ok(Self(routes))
    }

    pub fn find(&self, method: &Method, path: &str) -> Result<Option<&Route>, &'static str> {
        let segments = segments(path)?;
        // Some APIs take `get` for `GET`, and others do not.
        if method.as_str().bytes().any(|byte| byte.is_ascii_lowercase()) {
            return Ok(None);
        }
        // Many APIs run one handler for every method. So a free wildcard that names no method leaves
        // out the paths that an earlier route prices.
        let mut is_priced = false;
        Ok(self.0.iter().filter(|route| route.matches_path(&segments)).find(|route| {
            let is_free = matches!(route.price, Price::Free(_));
            is_priced |= !is_free;
            let is_catch_all = is_free && route.is_wildcard && route.method.is_none();
            route.matches_method(method) && !(is_catch_all && is_priced)
        }))
    }

    /// The methods that have another route at this path than `own`, and may cost more there.
    pub fn dearer_methods(&self, own: &Route, path: &str) -> Vec<&'static str> {
        let is_dearer = |other: &Route| match (&other.price, &own.price) {
            _ if std::ptr::eq(own, other) => false,
            (Price::Free(_), _) => false,
            (Price::PerRequest(theirs), Price::PerRequest(ours)) => theirs.amount > ours.amount,
            _ => true,
        };
        let segments = segments(path).unwrap_or_default();
        if !self.0.iter().any(|it| it.matches_path(&segments) && is_dearer(it)) {
            return Vec::new();
        }
        let route = |method: &str| self.find(&method.parse().ok()?, path).ok()?;
        METHODS.split(' ').filter(|it| route(it).is_some_and(is_dearer)).collect()
    }

    /// Whether the query has a `_method` that names another priced route. Some frameworks obey that
    /// parameter, and PHP takes a dot in a name for an underscore.
    pub fn is_overridden(&self, method: &Method, target: &hyper::Uri) -> bool {
        let find = |method: &Method| self.find(method, target.path()).ok().flatten();
        url::form_urlencoded::parse(target.query().unwrap_or_default().as_bytes())
            .filter(|(name, _)| name.trim_start().strip_prefix(['_', '.']) == Some("method"))
            .filter_map(|(_, other)| find(&other.trim().to_uppercase().parse().ok()?))
            .filter(|other| !matches!(other.price, Price::Free(_)))
            .any(|other| !find(method).is_some_and(|own| std::ptr::eq(own, other)))
    }
}

impl RouteConfig {
    pub fn lacks_models(&self, server: Option<Server>, models: &[Model]) -> bool {
        server
            .zip(self.format)
            .is_some_and(|(server, it)| Endpoint::new(server, it, models).is_empty())
    }

    fn route(&self, server: Option<Server>, models: &[Model]) -> Result<Route> {
        if let Some(tools) = &self.tools {
            return self.mcp_route(tools.clone());
        }
        ensure!(
            self.methods.is_empty() && self.free_errors.is_empty(),
            "`methods` and `free_errors` need `tools`"
        );
        let mut method = parse_method(self.method.as_deref().unwrap_or("*"))?;
        ensure!(
            self.most.is_some() == self.cost_header.is_some(),
            "`most` and `cost_header` go together"
        );
        ensure!(
            self.cost_unit.is_none() || self.most.is_some(),
            "`cost_unit` needs a `cost_header`"
        );
        let cost_header = self.cost_header.as_ref().map(|name| name.parse());
        let cost_header =
            cost_header.transpose().context("`cost_header` is not a header's name")?;
        let is_litellms = cost_header.as_ref().is_some_and(|it| it == "x-litellm-response-cost");
        let price = match (self.per_request, self.most, self.format) {
            (Some(Money(Amount::ZERO)), None, None) if server.is_some() && self.path == MODELS => {
                Price::Free(Free::ServersModelList)
            }
            (Some(Money(Amount::ZERO)), None, None) => Price::Free(Free::Configured),
            (None, Some(Money(Amount::ZERO)), None) => {
                bail!("for a free route write `per_request = 0`")
            }
            (Some(Money(amount)), None, None) | (None, Some(Money(amount)), None) => {
                Price::PerRequest(RequestPrice {
                    amount,
                    cost_header,
                    cost_unit: self.cost_unit.or(is_litellms.then_some(CostUnit::Dollars)),
                    earned_at_first_byte: self.earned_at_first_byte,
                    allow_unframed: self.allow_unframed,
                })
            }
            (None, None, Some(format)) => {
                let server =
                    server.context("a route with a `format` needs `server` and a `[[model]]`")?;
                let endpoint = Endpoint::new(server, format, models);
                ensure!(!endpoint.is_empty(), "no model has an `output` price");
                ensure!(!self.path.ends_with('*'), "a route with a `format` needs an exact path");
                ensure!(
                    method.is_none_or(|method| method == Method::POST),
                    "models are called with POST"
                );
                ensure!(
                    !self.earned_at_first_byte,
                    "set `earned_at_first_byte` on the model instead"
                );
                method = Some(Method::POST);
                Price::PerToken(endpoint.into())
            }
            (None, None, None) => {
                bail!("it needs one of `per_request`, `most`, `format` and `tools`")
            }
            _ => bail!("it may have only one of `per_request`, `most` and `format`"),
        };
        Route::new(method, &self.path, price)
    }

    fn mcp_route(&self, tools: BTreeMap<String, Money>) -> Result<Route> {
        let has_price = self.per_request.or(self.most).is_some() || self.format.is_some();
        let has_cost = self.cost_header.is_some() || self.cost_unit.is_some();
        let has_switch = self.earned_at_first_byte || self.allow_unframed;
        ensure!(
            !(has_price || has_cost || has_switch || self.method.is_some()),
            "a route with `tools` may have only `path`, `methods` and `free_errors` besides"
        );
        ensure!(!self.path.ends_with('*'), "a route with `tools` needs an exact path");
        let (methods, free_errors) = (self.methods.clone(), self.free_errors.clone());
        let prices = ToolPrices { tools, methods, free_errors };
        prices.validate().map_err(|why| anyhow!(why))?;
        Route::new(None, &self.path, Price::PerTool(prices.into()))
    }
}

fn parse_method(text: &str) -> Result<Option<Method>> {
    let name = text.trim().to_uppercase();
    if ["*", "ANY", "ALL"].contains(&&*name) {
        return Ok(None);
    }
    ensure!(
        METHODS.split(' ').any(|known| known == name),
        "`{text}` is not an HTTP method: name one in each route, or leave `method` out to match any"
    );
    Ok(Some(name.parse()?))
}

impl Route {
    fn new(method: Option<Method>, pattern: &str, price: Price) -> Result<Self> {
        let is_wildcard = pattern.ends_with("/*");
        let path = &pattern[..pattern.len() - usize::from(is_wildcard)];
        let segments = segments(path).map_err(|why| anyhow!(why))?;
        // Taken literally, such a pattern would match nothing, and its requests would fall to a later route.
        let is_pattern = path.contains(['*', '{', '}', '<', '>', '[', ']', '(', ')', '?', '#'])
            || path.contains("/:");
        ensure!(!is_pattern, "the only pattern that a path may have is `/*` at its end");
        // So would a path that was pasted with an invisible character or a typographic hyphen.
        if let Some(odd) = path.chars().find(|it| !it.is_ascii() && !it.is_alphanumeric()) {
            let escaped = String::from_iter(odd.to_string().bytes().map(|it| format!("%{it:02X}")));
            bail!(
                "the path has the character U+{:04X}: remove it, or write {escaped} if you mean it",
                u32::from(odd)
            );
        }
        ensure!(path.parse::<Uri>().is_ok(), "the path has a character that must be escaped");
        Ok(Self { method, path: pattern.into(), segments, is_wildcard, price })
    }

    fn matches_method(&self, method: &Method) -> bool {
        match &self.method {
            Some(ours) => ours == method || (ours == Method::GET && method == Method::HEAD),
            // The answer to these repeats the request, and with it the `upstream_headers`.
            None => !matches!(method.as_str(), "TRACE" | "TRACK"),
        }
    }

    fn matches_path(&self, segments: &[Vec<u8>]) -> bool {
        segments.starts_with(&self.segments)
            && (self.is_wildcard || segments.len() == self.segments.len())
    }

    /// Whether this route, by coming first, takes requests that `later` was written for. An
    /// exception is fine: a route for a narrower path, for one method of the same path, or for
    /// CORS preflights.
    fn shadows(&self, later: &Self) -> bool {
        if !self.matches_path(&later.segments) || (later.is_wildcard && !self.is_wildcard) {
            return false;
        }
        let is_same_path = self.segments == later.segments && self.is_wildcard == later.is_wildcard;
        match (&self.method, &later.method) {
            (_, Some(method)) => self.matches_method(method),
            (Some(method), None) => !is_same_path && method != Method::OPTIONS,
            (None, None) => true,
        }
    }

    /// Whether this is a free wildcard around a model's route. It would cover paths such as
    /// `/v1/completions`, which generate text, and `/slots`, which show other people's. An MCP server
    /// may likewise run its tools at `/messages`, for the older transport.
    fn exposes(&self, other: &Self) -> bool {
        matches!(
            (&self.price, &other.price),
            (Price::Free(_), Price::PerToken(_) | Price::PerTool(_))
        ) && self.is_wildcard
            && self.method != Some(Method::OPTIONS)
            && self.matches_path(&other.segments)
    }
}

impl fmt::Display for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.method {
            Some(method) => write!(f, "{method} {}", self.path),
            None => f.write_str(&self.path),
        }
    }
}

impl fmt::Display for Price {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Free(_) => f.write_str("free"),
            Self::PerToken(_) => f.write_str("by model, below"),
            Self::PerTool(prices) => {
                let all = prices.tools.iter().chain(&prices.methods);
                let all = all.map(|(name, price)| format!("{name} {}", dollars(price.0.0)));
                write!(f, "by tool: {}", Vec::from_iter(all).join(", "))
            }
            Self::PerRequest(RequestPrice { amount, cost_header: Some(header), .. }) => {
                write!(f, "what `{header}` says, up to {}", dollars(amount.0))
            }
            Self::PerRequest(price) => write!(f, "{} a request", dollars(price.amount.0)),
        }
    }
}

fn segments(path: &str) -> Result<Vec<Vec<u8>>, &'static str> {
    let path = path.strip_prefix('/').ok_or("a path must start with `/`")?;
    let segment = |text: &str| {
        let bytes: Vec<u8> = percent_decode_str(text).map(|it| it.to_ascii_lowercase()).collect();
        let tricky = |byte: &u8| b"/\\;".contains(byte) || byte.is_ascii_control();
        if matches!(&bytes[..], b"" | b"." | b"..") || bytes.iter().any(tricky) {
            return Err("a path may not hold `//`, `.`, `..`, `\\`, `;` or an escaped `/`");
        }
        Ok(bytes)
    };
    path.split_terminator('/').map(segment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each route is a method or `ANY`, a path, and its price by the request.
    fn routes(lines: &[&str], server: Option<Server>) -> Result<Routes> {
        let config = |line: &&str| {
            let [method, path, price] = line.split(' ').collect::<Vec<_>>()[..] else {
                panic!("{line}")
            };
            toml::from_str(&format!("method='{method}'\npath='{path}'\nper_request={price}"))
                .unwrap()
        };
        let model = toml::from_str("name='m'\ninput=1\noutput=1").unwrap();
        Routes::new(&lines.iter().map(config).collect::<Vec<_>>(), server, &[model])
    }

    #[test]
    fn no_spelling_of_a_priced_path_is_free() {
        let routes = routes(&["ANY /v1/chat 7", "get /rows/* 3", "GET /* 0"], None).unwrap();
        let chat = Some("/v1/chat");
        let rows = Some("/rows/*");
        let cases = [
            ("POST /v1/chat", Ok(chat)),
            ("GET /V1/Chat/", Ok(chat)),
            ("GET /v1/%63hat", Ok(chat)),
            ("GET /rows", Ok(rows)),
            ("HEAD /rows/1/2", Ok(rows)),
            ("GET /rowset", Ok(Some("/*"))),
            ("GET /", Ok(Some("/*"))),
            ("POST /rows/1", Ok(None)),
            ("post /v1/chat", Ok(None)),
            ("TRACE /v1/chat", Ok(None)),
            ("POST /v1/chat/more", Ok(None)),
            ("GET /x/../v1/chat", Err(())),
            ("GET /x/%2e%2E/v1/chat", Err(())),
            ("GET //v1/chat", Err(())),
            ("GET /v1%2fchat", Err(())),
            ("GET /v1\\chat", Err(())),
            ("GET /v1/chat;x", Err(())),
            ("GET /v1/chat%00", Err(())),
            ("OPTIONS *", Err(())),
        ];
        for (request, expected) in cases {
            let (method, path) = request.split_once(' ').unwrap();
            let found = routes.find(&method.parse().unwrap(), path).map_err(drop);
            assert_eq!(found.map(|route| route.map(|it| &*it.path)), expected, "{request}");
        }
    }

    #[test]
    fn another_method_on_a_priced_path_is_free_only_if_a_route_names_it() {
        let lines = ["GET /api/search 7", "POST /api/* 0", "ANY /api/* 0"];
        let routes = routes(&lines, None).unwrap();
        for (method, path, expected) in [
            (Method::OPTIONS, "/api/search", None),
            (Method::POST, "/api/search", Some("POST /api/*")),
            (Method::OPTIONS, "/api/health", Some("/api/*")),
        ] {
            let found = routes.find(&method, path).unwrap().map(Route::to_string);
            assert_eq!(found.as_deref(), expected, "{method} {path}");
        }
    }

    #[test]
    fn no_spelling_of_a_method_leaves_a_priced_path_to_a_free_route() {
        let with = |method| routes(&[&format!("{method} /search 5"), "GET /* 0"], None);
        for method in ["*", "ANY", "all", "get"] {
            let routes = with(method).unwrap();
            let found = routes.find(&Method::GET, "/search").unwrap().unwrap();
            assert_eq!(found.path, "/search", "{method}");
        }
        for method in ["GET|POST", "GET,POST", "GETT", "", "**"] {
            let error = format!("{:#}", with(method).err().expect(method));
            assert!(error.contains("not an HTTP method"), "{error}");
        }
    }

    #[test]
    fn counting_tokens_is_free_unless_the_provider_prices_it() {
        let path = "/v1/messages/count_tokens";
        let price = |lines: &[&str], server| {
            let routes = routes(lines, Some(server)).unwrap();
            routes.find(&Method::POST, path).unwrap().map(|route| route.price.to_string())
        };
        assert_eq!(price(&[], Server::Anthropic).unwrap(), "free");
        assert_eq!(
            price(&[&format!("POST {path} 5")], Server::Vllm).unwrap(),
            "$0.000005 a request"
        );
        assert_eq!(price(&[], Server::Tgi), None);
    }

    #[test]
    fn a_path_that_only_looks_like_another_is_refused() {
        let read = |path: &str| routes(&[&format!("ANY {path} 5"), "ANY /* 0"], None).map(drop);
        for odd in "\u{a0}\u{200b}\u{ad}\u{feff}\u{2011}\u{2013}\u{301}".chars() {
            let error = format!("{:#}", read(&format!("/search{odd}")).unwrap_err());
            assert!(error.contains(&format!("U+{:04X}", u32::from(odd))), "{error}");
        }
        for path in ["/caf\u{e9}", "/\u{691c}\u{7d22}", "/a%E2%80%93b"] {
            read(path).unwrap();
        }
    }

    #[test]
    fn routes_that_would_give_work_away_are_refused() {
        let shadowed = Some("should price");
        let pattern = Some("the only pattern");
        let exposed = Some("give the models away");
        let vllm = Some(Server::Vllm);
        let cases: [(&[&str], _, _); 16] = [
            (&["ANY /* 0", "ANY /search 5"], None, shadowed),
            (&["GET /* 0", "ANY /search 5"], None, shadowed),
            (&["ANY /rows/* 1", "POST /rows/all/* 5"], None, shadowed),
            (&["ANY /Search/ 1", "ANY /search 5"], None, shadowed),
            (&["ANY /search 5", "ANY /* 0"], None, None),
            (&["GET /* 0", "POST /search 5"], None, None),
            (&["GET /search 0", "ANY /search 5"], None, None),
            (&["OPTIONS /* 0", "ANY /rows 0", "ANY /rows/* 5"], None, None),
            (&["ANY /v1/models/{id} 5"], None, pattern),
            (&["ANY /users/:id 5"], None, pattern),
            (&["ANY /users/*/posts 5"], None, pattern),
            (&["ANY /search?q=a 5"], None, pattern),
            (&["ANY /* 0"], vllm, exposed),
            (&["GET /v1/* 0"], vllm, exposed),
            (&["POST /v1/messages 5"], vllm, shadowed),
            (&["GET /health 0", "GET /v1/models/* 0", "OPTIONS /* 0"], vllm, None),
        ];
        for (lines, server, advice) in cases {
            let error = routes(lines, server).err().map(|error| format!("{error:#}"));
            match (error, advice) {
                (Some(error), Some(advice)) => {
                    assert!(error.contains(advice), "{lines:?}: {error}")
                }
                (error, advice) => assert_eq!(error.as_deref(), advice, "{lines:?}"),
            }
        }
    }
}
