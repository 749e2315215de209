//! A local cluster with TLS and a token.

use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use quirelog_client::ClientOptions;
use quirelog_dev::DevOptions;

/// Creates certificates and a token in the data directory of `options`, and makes its nodes require them.
pub fn enable_tls(options: &mut DevOptions, binary: &Path) -> anyhow::Result<ClientOptions> {
    let (binary, directory) = (binary.canonicalize()?, options.data_dir.canonicalize()?);
    let run_command = |arguments: &str| {
        let output = Command::new(&binary).args(arguments.split(' ')).current_dir(&directory).output()?;
        ensure!(output.status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    };
    run_command("certificates --dir=. node=127.0.0.1")?;
    let token = run_command("token create --tokens=tokens.toml --name=test --scope=admin")?;
    let ca_certificates = std::fs::read(directory.join("ca.crt"))?;
    options.server_arguments.push(format!("--tokens={}", directory.join("tokens.toml").display()));
    options.certificate_directory = Some(directory);
    Ok(ClientOptions { token: Some(token), ca_certificates: Some(ca_certificates), ..ClientOptions::default() })
}
