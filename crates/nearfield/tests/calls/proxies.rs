//! Functions whose environment names an HTTP proxy.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use anyhow::Result;

use crate::support::*;

/// Starts a proxy that answers every request with `proxied`, and returns its URL.
fn start_proxy() -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let url = format!("http://{}", listener.local_addr()?);
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
            lines.find(String::is_empty);
            let _ = stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\nproxied");
        }
    });
    Ok(url)
}

#[test]
fn nested_call_bypasses_the_proxy_that_other_requests_use() -> Result<()> {
    let (project, proxy_url) = (Project::start(&[])?, start_proxy()?);
    project.deploy_program("/child", "1", "", "printf child")?;
    let script = r#"
        curl --silent --data {} "http://$NEARFIELD_HTTP_EDGES/v1/call/child"
        printf ' '; curl --silent http://service.invalid/
        printf ' %s %s' "$no_proxy" "$NO_PROXY"
    "#;
    let cases = [
        ("http_proxy", "", "127.0.0.1"),
        ("ALL_PROXY", ".port.invalid", ".port.invalid,127.0.0.1"),
    ];
    for (name, exemptions, expected) in cases {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("functions.toml");
        let mut environment = toml::toml! { http_proxy = "" no_proxy = "" NO_PROXY = exemptions };
        environment.insert(name.into(), proxy_url.clone().into());
        let declaration = toml::toml! {
            [[function]]
            name = (format!("/{name}"))
            kind = "program"
            command = ["sh", "-c", script]
            calls = ["/child"]
            environment = environment
        };
        std::fs::write(&path, declaration.to_string())?;
        project.run_command(&format!("function deploy {}", path.display()))?;
        let (_, content) = project.get_result(&format!("call/{name}"), "{}")?;
        assert_eq!(content, format!("child proxied {expected} {expected}"));
    }
    Ok(())
}
