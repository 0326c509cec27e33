//! nginx as a plain reverse proxy, which shows what passing the traffic on costs by itself.

use std::{fs, net::TcpStream, process::Command, thread, time::Duration};

use meterline_fixture::{Running, unused_address};
use tempfile::TempDir;

/// It is one process, and so uses one core.
pub struct Nginx {
    pub url: String,
    pub process: Running,
    _folder: TempDir,
}

impl Nginx {
    pub fn before(api_url: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let address = unused_address(8080);
        let api = api_url.trim_start_matches("http://");
        let settings = format!(
            "daemon off; master_process off; pid pid; error_log stderr;
            events {{ worker_connections 16384; }}
            http {{
                access_log off; keepalive_requests 1000000;
                client_body_temp_path .; proxy_temp_path .;
                fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
                upstream api {{ server {api}; keepalive 1024; keepalive_requests 1000000; }}
                server {{
                    listen {address} backlog=4096;
                    location / {{
                        proxy_pass http://api; proxy_buffering off;
                        proxy_http_version 1.1; proxy_set_header Connection '';
                    }}
                }}
            }}"
        );
        fs::write(folder.path().join("nginx.conf"), settings).unwrap();
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(folder.path());
        let process = Running(command.spawn().expect("nginx must be on the PATH"));
        let mut nginx = Self { url: format!("http://{address}"), process, _folder: folder };
        while TcpStream::connect(&address).is_err() {
            assert!(nginx.process.try_wait().unwrap().is_none(), "nginx did not start");
            thread::sleep(Duration::from_millis(10));
        }
        nginx
    }
}
