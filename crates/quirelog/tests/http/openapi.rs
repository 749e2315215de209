//! The OpenAPI document against the routes that it describes.

use serde_json::Value;

use crate::harness::Cluster;

fn check_references(value: &Value, document: &Value) {
    if let Some(reference) = value["$ref"].as_str() {
        assert!(document.pointer(&reference[1..]).is_some(), "{reference}");
    }
    let children = value.as_object().into_iter().flat_map(|object| object.values());
    children.chain(value.as_array().into_iter().flatten()).for_each(|child| check_references(child, document));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_documented_operation_is_routed_and_replies_with_its_required_fields() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let document = api.get("/openapi.json").await.expect_ok();
    check_references(&document, &document);
    let transact = &document["paths"]["/v1/sessions/{session}/transactions"]["post"];
    assert!(transact["description"].as_str().unwrap().contains("`write`"));
    for name in ["Quirelog-Request-Id", "Quirelog-Copy-Of", "Quirelog-Cluster-Identity"] {
        assert!(transact["parameters"].as_array().unwrap().iter().any(|parameter| parameter["name"] == name), "{name}");
    }

    let mut checked_field_count = 0;
    for (template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            assert!(
                operation["parameters"].as_array().unwrap().iter().all(|parameter| parameter["schema"].is_object())
            );
            api.transact("session", &["SELECT 1"]).await.expect_ok();
            let reply = api.send(&method.to_uppercase(), &template.replace(['{', '}'], ""), None, "").await;
            let is_routed = reply.status != 405 && !String::from_utf8_lossy(&reply.body).contains("no route matches");
            assert!(is_routed && reply.status < 500, "{method} {template}: {reply:?}");
            let reference = operation["responses"]["200"]["content"]["application/json"]["schema"]["$ref"].as_str();
            let Some(reference) = reference.filter(|_| reply.status == 200 && template != "/openapi.json") else {
                continue;
            };
            let (schema, body) = (document.pointer(&reference[1..]).unwrap(), reply.json());
            for field in schema["required"].as_array().into_iter().flatten() {
                assert!(body.get(field.as_str().unwrap()).is_some(), "{method} {template} lacks {field}");
                checked_field_count += 1;
            }
            for field in body.as_object().unwrap().keys() {
                assert!(schema["properties"].get(field).is_some(), "{method} {template} does not document {field}");
            }
        }
    }
    assert!(checked_field_count > 30);
}
