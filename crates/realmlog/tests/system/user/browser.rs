//! Drives headless Chromium through `chromedriver`.

use std::process::Stdio;

use anyhow::ensure;
use realmlog_testkit::{ReservedPort, retry_until_ok};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::create_http_client;
use crate::support::TIMEOUT;

pub struct Browser {
    driver: Child,
    session_url: String,
    _profile_directory: TempDir,
}

impl Browser {
    /// Starts a browser that can reach only the loopback address.
    pub async fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let mut command = Command::new("chromedriver");
        // With port 0 it picks a port for IPv6, and exits if that one is in use for IPv4.
        let reservation = ReservedPort::reserve().unwrap();
        command.arg(format!("--port={}", reservation.address.port()));
        command.env("TMPDIR", directory.path()).env("HOME", directory.path());
        let mut driver = command
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .expect("chromedriver is installed");
        let port = read_port(&mut driver).await;
        let mut browser = Self {
            driver,
            session_url: format!("http://127.0.0.1:{port}/session"),
            _profile_directory: directory,
        };
        let arguments = [
            "--headless",
            "--no-sandbox",
            "--no-proxy-server",
            "--window-size=1440,1000",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ];
        let session = browser.send_command("", json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": arguments } } } })).await;
        browser.session_url += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub async fn open_url(&self, url: &str) {
        self.send_command("/url", json!({ "url": url })).await;
    }

    pub async fn evaluate_expression(&self, expression: &str) -> Value {
        self.send_command(
            "/execute/sync",
            json!({ "script": format!("return {expression}"), "args": [] }),
        )
        .await
    }

    /// Waits until the element of `selector` shows `expected`, and returns all of its text.
    pub async fn wait_for_text(&self, selector: &str, expected: &str) -> String {
        let read_text = || async {
            let value = self
                .evaluate_expression(&format!("document.querySelector({selector:?})?.innerText"))
                .await;
            let text = value.as_str().unwrap_or_default();
            ensure!(text.contains(expected), "{selector} shows {text:?}, expected {expected:?}");
            Ok(text.to_owned())
        };
        retry_until_ok(TIMEOUT, read_text).await.unwrap()
    }

    /// Opens another window and makes it the target of later commands.
    pub async fn open_window(&self) {
        let window = self.send_command("/window/new", json!({ "type": "window" })).await;
        self.send_command("/window", json!({ "handle": window["handle"] })).await;
    }

    /// Clicks the first button inside element `id` that contains `text`.
    pub async fn click_button(&self, id: &str, text: &str) {
        let xpath = format!("//*[@id='{id}']//button[contains(., '{text}')][not(@disabled)]");
        self.send_to_element(&xpath, "click", json!({})).await;
    }

    /// Presses the mouse button on the first element of `selector`, and keeps it pressed.
    pub async fn press_mouse_button(&self, selector: &str) {
        let bounds = self
            .evaluate_expression(&format!(
                "document.querySelector({selector:?}).getBoundingClientRect()"
            ))
            .await;
        let [x, y] = ["x", "y"].map(|axis| bounds[axis].as_f64().unwrap() as i64 + 10);
        let actions = json!([{ "type": "pointerMove", "x": x, "y": y }, { "type": "pointerDown", "button": 0 }]);
        self.send_mouse_actions(actions).await;
    }

    pub async fn release_mouse_button(&self) {
        self.send_mouse_actions(json!([{ "type": "pointerUp", "button": 0 }])).await;
    }

    async fn send_mouse_actions(&self, actions: Value) {
        let source = json!({ "type": "pointer", "id": "mouse", "actions": actions });
        self.send_command("/actions", json!({ "actions": [source] })).await;
    }

    pub async fn type_text(&self, id: &str, text: &str) {
        self.send_to_element(&format!("//*[@id='{id}']"), "value", json!({ "text": text })).await;
    }

    /// Retries, because a refresh of the page can create or replace the element.
    async fn send_to_element(&self, xpath: &str, command: &str, body: Value) {
        let send = || async {
            let locator = json!({ "using": "xpath", "value": xpath });
            let element = self.try_command("/element", &locator).await?;
            let reference = element.as_object().unwrap().values().next().unwrap().as_str().unwrap();
            self.try_command(&format!("/element/{reference}/{command}"), &body).await
        };
        retry_until_ok(TIMEOUT, send).await.unwrap();
    }

    async fn send_command(&self, path: &str, body: Value) -> Value {
        self.try_command(path, &body).await.unwrap()
    }

    async fn try_command(&self, path: &str, body: &Value) -> anyhow::Result<Value> {
        let response = create_http_client()
            .post(format!("{}{path}", self.session_url))
            .json(body)
            .send()
            .await?;
        ensure!(response.status().is_success(), "{body}: {:?}", response.text().await);
        Ok(response.json::<Value>().await?["value"].take())
    }
}

async fn read_port(driver: &mut Child) -> u16 {
    let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines();
    loop {
        let line = lines.next_line().await.unwrap().expect("chromedriver prints its port");
        if let Some((_, port)) = line.split_once("started successfully on port ") {
            return port.trim_end_matches('.').parse().unwrap();
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if let Some(group) = self.driver.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
}
